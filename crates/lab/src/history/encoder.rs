//! Puts the history's control log, keys and messages into envelopes.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, envelope_tweak, epoch_ref};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::Envelope;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::builder::{BuiltHistory, Dated};
use super::{Folder, Past};
use crate::plan::{Plan, SendNo, channel_id, member_name};

/// Messages that are held in memory at once.
const BATCH: usize = 65_536;

pub fn print(
    plan: &Plan,
    built: &BuiltHistory,
    until: u64,
    folder: Folder<'_>,
) -> anyhow::Result<Past> {
    let BuiltHistory { authority, epochs, .. } = built;
    let [payloads, messages] = folder.events();
    let encoder = Encoder { plan, built };
    let events = encoder.payloads("events", &built.events, |publisher, event, rng| {
        vec![publisher.control(event, authority.offset(event.id()).unwrap_or(0), rng)]
    });
    let packs = encoder.payloads("packs", &built.packs, |publisher, events, rng| {
        publisher.packs(events, authority, rng)
    });
    let pieces = encoder.payloads("pieces", &built.pieces, |publisher, (route, piece), rng| {
        vec![publisher.piece(piece, route.map(|route| (Scope::Community, route)), rng)]
    });
    write_lines(&payloads, [events, packs, pieces].into_iter().map(Ok))?;

    let (count, first_ms) = (u64::from(plan.scenario.history.messages), epochs[0].at * 1000);
    let times: Vec<u64> =
        (0..count).map(|n| first_ms + (until * 1000 - first_ms) * n / count).collect();
    let batches = times.chunks(BATCH).enumerate().map(|(batch, times)| {
        let numbered = times.par_iter().enumerate();
        numbered.map(|(n, &at_ms)| encoder.message((batch * BATCH + n) as SendNo, at_ms)).collect()
    });
    write_lines(&messages, batches)?;

    Ok(Past {
        basis: Past::basis_of(plan),
        invite: built.invite.clone(),
        members: built.accounts.iter().map(|(key, _)| key.public()).collect(),
        epoch_times: epochs.iter().map(|epoch| epoch.at).collect(),
        log_lengths: epochs.iter().map(|epoch| epoch.log_length).collect(),
        message_times: times,
    })
}

fn write_lines(
    path: &Path,
    batches: impl Iterator<Item = anyhow::Result<Vec<Envelope>>>,
) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for batch in batches {
        batch?.iter().try_for_each(|envelope| writeln!(file, "{}", envelope.json()))?;
    }
    Ok(file.flush()?)
}

struct Encoder<'a> {
    plan: &'a Plan,
    built: &'a BuiltHistory,
}

impl Encoder<'_> {
    fn payloads<T: Sync>(
        &self,
        purpose: &str,
        items: &[Dated<T>],
        seal: impl Fn(Publisher<'_>, &T, &mut ChaCha8Rng) -> Vec<Envelope> + Sync,
    ) -> Vec<Envelope> {
        let control = &self.built.invite.address.control;
        let sealed = items.par_iter().enumerate().flat_map_iter(|(n, (item, by, date))| {
            let publisher =
                Publisher { control, key: &self.built.accounts[*by as usize].0, date: *date };
            seal(publisher, item, &mut self.plan.seed().rng(purpose, n as u64))
        });
        sealed.collect()
    }

    fn message(&self, number: SendNo, at_ms: u64) -> anyhow::Result<Envelope> {
        let BuiltHistory { invite, accounts, authority, keyring, epochs, .. } = self.built;
        let (send, address) = (&self.plan.sends[number as usize], &invite.address);
        let (author, date) = (&accounts[send.member as usize].0, at_ms / 1000);
        let epoch = epochs[epochs.partition_point(|epoch| epoch.at <= date) - 1].id;
        let keys = keyring.chat_key(epoch, None).zip(keyring.destination(authority, epoch));
        let (secret, destination) = keys.context("the history lacks a key of its own")?;

        let rng = &mut self.plan.seed().rng("messages", number.into());
        let content = Content {
            author: author.public(),
            name: member_name(send.member),
            channel: channel_id(send.channel),
            written_ms: at_ms,
            nonce: crypto::random(rng),
            body: Body::text(folkmoot_check::text(self.plan.scenario.seed, number, send.bytes)),
            extras: <_>::default(),
        };
        let key = KeyRef { community: epoch_ref(epoch), channel: None };
        let sealing = Sealing { content, sent_ms: at_ms, head: epoch };
        let signer = author.tweaked(&envelope_tweak(&secret, author.public()))?;
        let sealed = sealing.seal(
            author,
            signer.public(),
            address.community,
            &address.control,
            (key, &secret),
            rng,
        );
        let publisher = Publisher { control: &address.control, key: &signer, date };
        Ok(publisher.message(&sealing.content, &sealed, &destination))
    }
}
