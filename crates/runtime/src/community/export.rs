//! The stored posts as an export has them. Fetch what the home lacks first, with [`Community::backfill`].

use folkmoot_client::{Refusal, View};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_session::api::{Cursor, ExportIndex, ExportPage, ExportedChannel, ExportedFile, Id};
use folkmoot_session::files::{fit, safe_name};
use folkmoot_session::names;
use folkmoot_session::timeline::{self, Page};
use serde_json::json;

use super::Community;
use crate::limits::EXPORT_PAGE;
use crate::{Error, Result};

/// So that what is not for every member is easy to take out.
fn folder(view: &View, channel: ChannelId) -> &'static str {
    match view.conversation(channel) {
        Some(_) => "direct",
        None if channel.is_private() => "private",
        None => "channels",
    }
}

impl Community {
    /// A conversation is in it only if it is `only`, so that a community's export can be handed on.
    pub async fn export_index(&self, only: Option<ChannelId>) -> Result<ExportIndex> {
        let view = self.latest_view().await?;
        let mut channels = match only.and_then(|id| view.channel(id)) {
            Some(channel) => vec![channel],
            None => self.channels_with_history(&view).await?,
        };
        channels.retain(|channel| only.is_none_or(|only| only == channel.id));
        let channels =
            channels.into_iter().map(|channel| (channel.id, channel.name, channel.topic));
        let direct = only.and_then(|id| view.conversation(id)).map(|conversation| {
            let name = names::describe(&view, conversation.peer);
            (conversation.channel, name, String::new())
        });
        // Names can repeat, or differ only in what a disk ignores.
        let numbered = (1..).zip(channels.chain(direct)).map(|(number, (id, name, topic))| {
            let file = fit(&format!("{number:03}-{}.jsonl", safe_name(&name)), "");
            ExportedChannel {
                id: Id(id),
                name,
                topic,
                unreadable: view.unreadable_texts(id),
                path: format!("{}/{file}", folder(&view, id)),
            }
        });
        let channels = Vec::from_iter(numbered);
        if only.is_some() && channels.is_empty() {
            return Err(Error::Refused(Refusal::NoSuchChannel));
        }
        Ok(ExportIndex { community: Id(self.id()), name: view.name(), channels })
    }

    /// It leaves out what is deleted or hidden.
    pub async fn export_page(
        &self,
        channel: ChannelId,
        after: Option<Cursor>,
        with_files: bool,
    ) -> Result<ExportPage> {
        let (at_ms, id) = after.map_or((0, MessageId([0; _])), |after| (after.at, after.id.0));
        let (page, mut footing) = (Page::After(timeline::Cursor { at_ms, id }), self.footing());
        let mut posts = self.page(channel, page, EXPORT_PAGE).await?;
        while !footing.has_held() {
            self.fetch_unsearched(Some(channel), std::future::pending::<()>()).await?;
            posts = self.page(channel, page, EXPORT_PAGE).await?;
        }
        let next = posts.get(EXPORT_PAGE - 1).map(|last| last.cursor().into());
        let mut page = ExportPage { next, ..ExportPage::default() };
        let folder = folder(&self.latest_view().await?, channel);
        for post in posts.iter().filter(|post| !post.deleted) {
            let mut line = json!(post);
            for index in (0..post.files.len()).filter(|_| with_files) {
                let path =
                    format!("{folder}/files/{}-{}/{}", post.id, index + 1, post.files[index].name);
                line["files"][index]["path"] = json!(path);
                page.files.push(ExportedFile { post: Id(post.id), index, path });
            }
            if let Some(fields) = line.as_object_mut() {
                // These are about this home, not the post.
                fields.retain(|name, _| !["deleted", "replies", "saved"].contains(&name.as_str()));
            }
            page.lines += &format!("{line}\n");
            page.posts += 1;
        }
        Ok(page)
    }
}
