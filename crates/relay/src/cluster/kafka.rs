//! The two ends of the shared log, as Kafka's client gives them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use folkmoot_feeds::{decode, encode};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Kafka, Record};
use crate::error::Error;
use crate::feeds::Millis;
use crate::quota::Spent;

const PARTITION: i32 = 0;
const REPLICAS: i32 = 3;

/// Without the first three, Kafka loses or deletes acknowledged records. The last gives all processes the same times of arrival.
const TOPIC: [(&str, &str); 7] = [
    ("flush.messages", "1"),
    ("min.insync.replicas", "2"),
    ("retention.ms", "-1"),
    ("retention.bytes", "-1"),
    ("cleanup.policy", "delete"),
    ("unclean.leader.election.enable", "false"),
    ("message.timestamp.type", "LogAppendTime"),
];

/// With the defaults, losing a broker stops the log for 7 to 28 s.
const CLIENT: [(&str, &str); 10] = [
    ("socket.nagle.disable", "true"),
    ("socket.timeout.ms", "1000"),
    ("socket.connection.setup.timeout.ms", "1000"),
    ("topic.metadata.refresh.interval.ms", "250"),
    ("topic.metadata.refresh.fast.interval.ms", "50"),
    ("metadata.max.age.ms", "60000"),
    ("retry.backoff.ms", "50"),
    ("retry.backoff.max.ms", "100"),
    ("reconnect.backoff.ms", "50"),
    ("reconnect.backoff.max.ms", "200"),
];

const PRODUCER: [(&str, &str); 6] = [
    ("acks", "all"),
    ("enable.idempotence", "true"),
    ("request.timeout.ms", "1000"),
    // The relay makes the batches. This is only for one to be handed over whole.
    ("linger.ms", "1"),
    ("message.timeout.ms", "5000"),
    // The relay bounds the bytes by itself.
    ("queue.buffering.max.messages", "2000000"),
];

const CONSUMER: [(&str, &str); 10] = [
    ("group.id", "moot-relay"),
    // Brokers serve damaged records without noticing.
    ("check.crcs", "true"),
    ("auto.offset.reset", "error"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    ("fetch.wait.max.ms", "100"),
    ("socket.timeout.ms", "1100"),
    ("fetch.queue.backoff.ms", "10"),
    ("fetch.error.backoff.ms", "50"),
    ("queued.max.messages.kbytes", "16384"),
];

const MAX_BYTES: &str = "max.message.bytes";
/// Kafka's default for that.
const USUAL_MAX_BYTES: usize = 1_048_588;
/// Brokers take no larger request.
const LARGEST_MAX_BYTES: usize = 90 << 20;
/// What a record and its batch take beside the event. Most is for the keys through which it was paid for.
const RECORD_OVERHEAD_BYTES: usize = 4 << 10;

/// For the brokers to come, and for the log to go on while it is being read.
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
const GROUP_RECORDS: usize = 4_096;
pub const GROUP_BYTES: usize = 4 << 20;

const REQUEST_PATIENCE: Duration = Duration::from_secs(5);

/// Every process appends something each second. A log loses records only in an outage of all its brokers, which is longer than this.
const SUSPICIOUS_SILENCE: Duration = Duration::from_secs(2);

impl From<KafkaError> for Error {
    fn from(error: KafkaError) -> Self {
        Self::Log(error.to_string())
    }
}

fn settings(kafka: &Kafka, own: &[(&str, &str)]) -> ClientConfig {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", &kafka.brokers);
    CLIENT.iter().chain(own).for_each(|(name, value)| _ = config.set(*name, *value));
    config
}

pub fn patiently<T>(mut attempt: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let (began, mut has_warned) = (Instant::now(), false);
    loop {
        match attempt() {
            Err(error) if began.elapsed() < PATIENCE => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting for the brokers");
                }
                std::thread::sleep(RETRY_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

pub struct Topic {
    /// The settings without which it could lose records.
    pub lacks: Vec<String>,
    max_bytes: usize,
}

/// Makes the topic if there is none.
pub fn prepare_topic(kafka: &Kafka, max_event_bytes: usize) -> Result<Topic, Error> {
    let patience = REQUEST_PATIENCE.as_millis().to_string();
    let admin: AdminClient<DefaultClientContext> =
        settings(kafka, &[("socket.timeout.ms", &patience)]).create()?;
    let options = AdminOptions::new().request_timeout(Some(REQUEST_PATIENCE));
    let max_bytes = max_event_bytes.saturating_add(RECORD_OVERHEAD_BYTES);
    let max_bytes = max_bytes.clamp(USUAL_MAX_BYTES, LARGEST_MAX_BYTES).to_string();
    let topic = NewTopic::new(&kafka.topic, 1, TopicReplication::Fixed(REPLICAS))
        .set(MAX_BYTES, &max_bytes);
    let topic = TOPIC.iter().fold(topic, |topic, (name, value)| topic.set(name, value));
    let refused = |code: Code| Error::Log(code.to_string());
    match futures_executor::block_on(admin.create_topics([&topic], &options))?.pop() {
        Some(Err((_, code))) if code != Code::TopicAlreadyExists => return Err(refused(code)),
        _ => {}
    }
    let asked = [ResourceSpecifier::Topic(&kafka.topic)];
    let described = futures_executor::block_on(admin.describe_configs(&asked, &options))?.pop();
    let described = described.unwrap_or(Err(Code::UnknownTopic)).map_err(refused)?;
    if described.entries.is_empty() {
        return Err(refused(Code::UnknownTopic));
    }
    let actual = |name| described.get(name).and_then(|entry| entry.value.as_deref());
    let wrong = TOPIC.iter().filter(|(name, value)| actual(name) != Some(value));
    let mut lacks = Vec::from_iter(wrong.map(|(name, value)| format!("{name}={value}")));
    // With fewer replicas than `min.insync.replicas`, Kafka acknowledges all the same.
    let metadata = admin.inner().fetch_metadata(Some(&kafka.topic), REQUEST_PATIENCE)?;
    let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
    let partition = partitions.find(|partition| partition.id() == PARTITION);
    if partition.ok_or(refused(Code::UnknownPartition))?.replicas().len() < REPLICAS as usize {
        lacks.push(format!("{REPLICAS} replicas"));
    }
    let max_bytes = actual(MAX_BYTES).and_then(|bytes| bytes.parse().ok());
    Ok(Topic { lacks, max_bytes: max_bytes.unwrap_or(USUAL_MAX_BYTES).min(LARGEST_MAX_BYTES) })
}

/// The number that a record was sent with, and its offset once every in-sync replica has synced it.
pub type Delivery = (usize, Result<u64, Error>);

struct Reporter(Sender<Delivery>);

impl ClientContext for Reporter {}

impl ProducerContext for Reporter {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, number: usize) {
        let offset = match result {
            // A broker that recognises a repeated batch may no longer know where it put the first.
            Ok(record) => {
                u64::try_from(record.offset()).map_err(|_| Error::Log("it gave no offset".into()))
            }
            Err((error, _)) => Err(error.clone().into()),
        };
        _ = self.0.send((number, offset));
    }
}

/// Where records are appended. Each is answered once on `deliveries`, within seconds.
pub struct Head {
    producer: ThreadedProducer<Reporter>,
    topic: String,
    pub max_event_bytes: usize,
    report: Sender<Delivery>,
    pub deliveries: Receiver<Delivery>,
}

impl Head {
    pub fn open(kafka: &Kafka, topic: &Topic) -> Result<Self, Error> {
        let (report, deliveries) = crossbeam_channel::unbounded();
        let producer = (settings(kafka, &PRODUCER)
            .set("message.max.bytes", topic.max_bytes.to_string()))
        .create_with_context(Reporter(report.clone()))?;
        let max_event_bytes = topic.max_bytes.saturating_sub(RECORD_OVERHEAD_BYTES);
        Ok(Self { producer, topic: kafka.topic.clone(), max_event_bytes, report, deliveries })
    }

    pub fn check_size(&self, json: &[u8]) -> Result<(), Error> {
        let (bytes, needed) = (json.len(), json.len() + RECORD_OVERHEAD_BYTES);
        let why =
            || format!("for an event of {bytes} bytes, the topic must have {MAX_BYTES}={needed}");
        if bytes <= self.max_event_bytes { Ok(()) } else { Err(Error::Log(why())) }
    }

    pub(super) fn send(&self, number: usize, record: &Record, spent: Option<&SpentAt>) {
        let mut payload = vec![];
        encode(record, &mut payload);
        spent.iter().for_each(|spent| encode(spent, &mut payload));
        let record = BaseRecord::<(), _, _>::with_opaque_to(&self.topic, number);
        if let Err((error, _)) = self.producer.send(record.partition(PARTITION).payload(&payload)) {
            _ = self.report.send((number, Err(error.into())));
        }
    }

    /// Appends `records`, tries those that fail again, and gives the last offset. Nothing else may be under way.
    pub(super) fn append(&self, records: &[Record]) -> Result<u64, Error> {
        for record in records {
            if let Record::Event(json) = record {
                self.check_size(json.as_bytes())?;
            }
        }
        let (mut left, mut last) = (BTreeSet::from_iter(0..records.len()), 0);
        patiently(|| {
            left.iter().for_each(|&number| self.send(number, &records[number], None));
            let mut outcome = Ok(());
            for (number, offset) in self.deliveries.iter().take(left.len()) {
                outcome = outcome.and(offset.map(|offset| {
                    left.remove(&number);
                    last = last.max(offset);
                }));
            }
            // Only a new start helps then, as when restored brokers have given out a producer's id for the second time.
            self.fatal_error().map_or(outcome.map(|()| Ok(last)), |fatal| Ok(Err(fatal)))
        })?
    }

    /// Why the client can append nothing ever again, if that is so.
    pub fn fatal_error(&self) -> Option<Error> {
        self.producer.client().fatal_error().map(|(_, reason)| Error::Log(reason))
    }
}

/// Tells one record from any other that the log could come to hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub offset: u64,
    /// By the clock of the broker that led.
    pub at: Millis,
    hash: u64,
}

/// The process that took an event, and what it charged. This follows the record, where earlier releases do not look.
pub(super) type SpentAt = (u64, Spent);

#[derive(Debug)]
pub(super) struct Logged {
    pub mark: Mark,
    pub record: Record,
    pub spent: Option<SpentAt>,
}

/// Where records are read, in order and with none left out.
pub struct Tail {
    consumer: BaseConsumer,
    topic: String,
    next: u64,
    /// The record before that, and when it came.
    last: Option<(Mark, Instant)>,
    /// That record has been asked for again, to see whether the log still has it.
    is_checking: bool,
}

impl Tail {
    pub fn open(kafka: &Kafka, next: u64) -> Result<Self, Error> {
        let consumer: BaseConsumer = settings(kafka, &CONSUMER).create()?;
        let (first, _) = consumer.fetch_watermarks(&kafka.topic, PARTITION, REQUEST_PATIENCE)?;
        if first > 0 {
            return Err(Error::Log(format!("its first {first} records have been deleted")));
        }
        let mut start = TopicPartitionList::new();
        start.add_partition_offset(&kafka.topic, PARTITION, Offset::Offset(next as i64))?;
        consumer.assign(&start)?;
        Ok(Self { consumer, topic: kafka.topic.clone(), next, last: None, is_checking: false })
    }

    /// The offset of the record that comes next.
    pub fn position(&self) -> u64 {
        self.next
    }

    /// At least one record, and none after `end`.
    pub(super) fn read_group(&mut self, end: u64) -> Result<Vec<Logged>, Error> {
        let (mut group, mut bytes, mut came_at) = (vec![], 0, Instant::now());
        while self.next <= end && group.len() < GROUP_RECORDS && bytes < GROUP_BYTES {
            if let Some(logged) = self.poll(RETRY_PAUSE)? {
                bytes += if let Record::Event(json) = &logged.record { json.len() } else { 0 };
                group.push(logged);
                came_at = Instant::now();
            } else if came_at.elapsed() > PATIENCE {
                return Err(Error::Log("it has stopped answering".into()));
            }
        }
        Ok(group)
    }

    /// `None` says only that there is no record yet.
    pub(super) fn poll(&mut self, wait: Duration) -> Result<Option<Logged>, Error> {
        let message = match self.consumer.poll(wait) {
            None => return Ok(None),
            Some(Ok(message)) => message,
            Some(Err(error)) => return self.judge(error).map(|()| None),
        };
        let (offset, at) =
            (message.offset() as u64, message.timestamp().to_millis().unwrap_or(0) as Millis);
        let payload = message.payload().unwrap_or_default();
        let mark = Mark { offset, at, hash: xxh3_64(payload) };
        match self.last {
            Some((last, _)) if self.is_checking => {
                (self.is_checking, self.last) = (false, Some((last, Instant::now())));
                return if mark == last { Ok(None) } else { Err(Error::LogDiverged) };
            }
            Some((_, came_at)) if came_at.elapsed() > SUSPICIOUS_SILENCE => {
                self.consumer.seek(
                    &self.topic,
                    PARTITION,
                    Offset::Offset(self.next as i64 - 1),
                    REQUEST_PATIENCE,
                )?;
                self.is_checking = true;
                return Ok(None);
            }
            _ if offset != self.next => {
                return Err(Error::Log(format!("record {offset} came in place of {}", self.next)));
            }
            _ => {}
        }
        let charged = decode(payload).next().and_then(Result::ok);
        let charged = charged.map(|(record, spent)| (record, Some(spent)));
        let (record, spent) = charged
            .or_else(|| Some((decode(payload).next()?.ok()?, None)))
            .ok_or_else(|| Error::Log(format!("this version cannot read record {offset}")))?;
        (self.next, self.last) = (offset + 1, Some((mark, Instant::now())));
        Ok(Some(Logged { mark, record, spent }))
    }

    /// The client gets over most errors by itself.
    fn judge(&self, error: KafkaError) -> Result<(), Error> {
        match error.rdkafka_error_code() {
            Some(Code::OffsetOutOfRange | Code::AutoOffsetReset | Code::LogTruncation) => {
                Err(Error::LogDiverged)
            }
            Some(Code::BadMessage | Code::InvalidMessage) => Err(Error::Log(format!(
                "the leading broker has a damaged record at {} or soon after",
                self.next
            ))),
            Some(
                Code::UnknownTopicOrPartition
                | Code::UnknownTopic
                | Code::UnknownPartition
                | Code::Fatal,
            ) => Err(error.into()),
            _ => {
                tracing::debug!(%error, "cannot read the log for now");
                Ok(())
            }
        }
    }
}
