//! The channels that a member sees, without opening all their texts at each control event.

use folkmoot_client::{Channel, View};
use folkmoot_protocol::authority::Moment;
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::ChannelId;

/// It keeps the public channels until an edit comes or changes its verdict. The default is empty.
#[derive(Debug, Default)]
pub struct ChannelList {
    public: Vec<Channel>,
    /// Who sees these, and under which names, changes with members, terms and keys.
    private: Vec<ChannelId>,
    source: Option<Source>,
}

/// What the public channels were read from.
#[derive(Debug)]
struct Source {
    moment: Moment,
    /// How many text keys there were, if some text could not be opened.
    too_few_keys: Option<usize>,
    /// No channel is shown under the id of one of these.
    conversations: Vec<ChannelId>,
}

impl ChannelList {
    /// Says whether it had to read the public channels again.
    pub fn update(&mut self, view: &View) -> bool {
        let (log, keys) = (view.authority(), view.keyring().text_keys_known());
        let mut conversations = Vec::from_iter(view.conversations().iter().map(|it| it.channel));
        conversations.sort_unstable();
        let kept = self.source.as_mut().filter(|source| {
            source.conversations == conversations
                && source.too_few_keys.is_none_or(|known| known == keys)
                && log.changed_since(&source.moment).is_some_and(|mut changed| {
                    !changed.any(|event| matches!(event.action(), Action::Edit { .. }))
                })
        });
        if let Some(source) = kept {
            source.moment = log.moment();
            return false;
        }
        let [first, last] = [0, u8::MAX].map(|byte| Field::ChannelName(ChannelId([byte; _])));
        let ids = log.editions_in(first..=last).filter_map(|(field, ..)| match field {
            Field::ChannelName(id) => Some(id),
            _ => None,
        });
        let public: Vec<_>;
        (self.private, public) = ids.partition(|id| id.is_private());
        self.public = public.into_iter().filter_map(|id| view.channel(id)).collect();
        self.public.sort_by(Channel::order);
        let too_few_keys = self.public.iter().any(|it| lacks_a_text(view, it)).then_some(keys);
        self.source = Some(Source { moment: log.moment(), too_few_keys, conversations });
        true
    }

    /// What [`View::channels`] gives, for the view of the last update.
    pub fn channels(&self, view: &View) -> Vec<Channel> {
        let mut all = Vec::from_iter(self.public.iter().cloned().chain(self.private(view)));
        all.sort_by(Channel::order);
        all
    }

    /// The private ones among those.
    pub fn private(&self, view: &View) -> Vec<Channel> {
        let mut private = Vec::from_iter(self.private.iter().filter_map(|&id| view.channel(id)));
        private.sort_by(Channel::order);
        private
    }
}

fn lacks_a_text(view: &View, Channel { id, name, topic, category, .. }: &Channel) -> bool {
    let fields = [Field::ChannelName, Field::ChannelTopic, Field::ChannelCategory];
    fields.map(|field| field(*id)).into_iter().zip([name, topic, category]).any(|(field, text)| {
        text.is_empty()
            && view.authority().edition(field).is_some()
            && view.setting(field).is_none()
    })
}
