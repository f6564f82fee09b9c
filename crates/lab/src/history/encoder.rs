//! Puts the history's control log, keys and messages into envelopes.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::Context;
use folkmoot_protocol::attestation::Attestation;
use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, envelope_tweak, epoch_ref};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::Envelope;
use folkmoot_protocol::{crypto, keys};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::builder::{BuiltHistory, Dated};
use super::offers::{Offers, liar};
use super::{Folder, Past};
use crate::plan::{Plan, SendNo, channel_id, member_name};

/// Envelopes that are held in memory at once.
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
    let mut file = BufWriter::new(File::create(payloads)?);
    encoder.payloads(&mut file, "events", &built.events, |publisher, event, rng| {
        Ok(vec![publisher.control(event, authority.offset(event.id()).unwrap_or(0), rng)])
    })?;
    encoder.payloads(&mut file, "packs", &built.packs, |publisher, events, rng| {
        Ok(publisher.packs(events, authority, rng))
    })?;
    encoder.payloads(&mut file, "pieces", &built.pieces, |publisher, (route, piece), rng| {
        Ok(vec![publisher.piece(piece, route.map(|route| (Scope::Community, route)), rng)])
    })?;
    encoder.payloads(&mut file, "attestations", &built.attested, |publisher, rotation, rng| {
        let grant = rotation.under().and_then(|grant| authority.event(grant));
        let deletable = grant.filter(|grant| Some(grant.signer()) != authority.owner());
        let attestation = Attestation::new(publisher.key, Unverified::clone(rotation))
            .with_grants(deletable.into_iter().map(|grant| &***grant));
        Ok(vec![publisher.attestation(attestation, rng)])
    })?;
    encoder.payloads(&mut file, "welcomes", &built.welcomed, |publisher, &(to, epoch), rng| {
        let to = built.accounts[to as usize].0.public();
        let secret = built.keyring.secret(epoch).context("the history lacks a key of its own")?;
        let sealed = keys::deliver(authority.community(), &to, &[(epoch, secret.clone())], rng)?;
        let sealed = sealed.into_iter().map(|payload| (to, payload.into())).collect();
        Ok(publisher.deliveries(sealed, false, rng))
    })?;
    let Offers { manifests, parts } = &built.offers;
    encoder.payloads(&mut file, "parts", parts, |publisher, part, rng| {
        Ok(vec![publisher.part(part, rng)])
    })?;
    encoder.payloads(&mut file, "manifests", manifests, |publisher, manifest, rng| {
        Ok(vec![publisher.manifest(manifest, authority.community(), rng)])
    })?;
    file.flush()?;

    let (count, first_ms) = (u64::from(plan.scenario.history.messages), epochs[0].at * 1000);
    let times: Vec<u64> =
        (0..count).map(|n| first_ms + (until * 1000 - first_ms) * n / count).collect();
    let mut file = BufWriter::new(File::create(messages)?);
    write_lines(&mut file, &times, |n, &at_ms| Ok(vec![encoder.message(n as SendNo, at_ms)?]))?;
    file.flush()?;

    let first = built.keyring.text_key(built.authority.community().genesis());
    let (first, request_key) = first.zip(built.authority.request_key()).expect("it was founded");
    Ok(Past {
        belfry: folkmoot_protocol::bells::Belfry::new(first),
        herald: built.invite.address.control.herald(request_key)?,
        basis: Past::basis_of(plan),
        invite: built.invite.clone(),
        members: built.accounts.iter().map(|(key, _)| key.public()).collect(),
        epoch_times: epochs.iter().map(|epoch| epoch.at).collect(),
        log_lengths: epochs.iter().map(|epoch| epoch.log_length).collect(),
        message_times: times,
        liar: liar(plan)?,
    })
}

/// Seals each item, given its place, on every core.
fn write_lines<T: Sync>(
    file: &mut impl Write,
    items: &[T],
    seal: impl Fn(usize, &T) -> anyhow::Result<Vec<Envelope>> + Sync,
) -> anyhow::Result<()> {
    for (batch, items) in items.chunks(BATCH).enumerate() {
        let sealed = items.par_iter().enumerate().map(|(n, item)| seal(batch * BATCH + n, item));
        for envelope in sealed.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten() {
            writeln!(file, "{}", envelope.json())?;
        }
    }
    Ok(())
}

struct Encoder<'a> {
    plan: &'a Plan,
    built: &'a BuiltHistory,
}

impl Encoder<'_> {
    fn payloads<T: Sync>(
        &self,
        file: &mut impl Write,
        purpose: &str,
        items: &[Dated<T>],
        seal: impl Fn(Publisher<'_>, &T, &mut ChaCha8Rng) -> anyhow::Result<Vec<Envelope>> + Sync,
    ) -> anyhow::Result<()> {
        let control = &self.built.invite.address.control;
        write_lines(file, items, |n, (item, by, date)| {
            let publisher =
                Publisher { control, key: &self.built.accounts[*by as usize].0, date: *date };
            seal(publisher, item, &mut self.plan.seed().rng(purpose, n as u64))
        })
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
