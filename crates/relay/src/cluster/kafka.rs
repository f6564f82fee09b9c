//! The two ends of the shared log, as Kafka's client gives them.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use folkmoot_feeds::{decode, encode};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};

use super::{Kafka, Record};
use crate::error::Error;
use crate::feeds::Millis;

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

/// Makes the topic if there is none. Returns the settings by which it could lose records, if it has any.
pub fn prepare_topic(kafka: &Kafka) -> Result<Vec<String>, Error> {
    let patience = REQUEST_PATIENCE.as_millis().to_string();
    let admin: AdminClient<DefaultClientContext> =
        settings(kafka, &[("socket.timeout.ms", &patience)]).create()?;
    let options = AdminOptions::new().request_timeout(Some(REQUEST_PATIENCE));
    let topic = NewTopic::new(&kafka.topic, 1, TopicReplication::Fixed(REPLICAS));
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
    Ok(wrong.map(|(name, value)| format!("{name}={value}")).collect())
}

/// The number that a record was sent with, and its offset once every in-sync replica has synced it.
pub type Delivery = (usize, Result<u64, Error>);

struct Reporter(Sender<Delivery>);

impl ClientContext for Reporter {}

impl ProducerContext for Reporter {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, number: usize) {
        let offset = result.as_ref().map(|record| record.offset() as u64);
        _ = self.0.send((number, offset.map_err(|(error, _)| error.clone().into())));
    }
}

/// Where records are appended. Each is answered once on `deliveries`, within seconds.
pub struct Head {
    producer: ThreadedProducer<Reporter>,
    topic: String,
    report: Sender<Delivery>,
    pub deliveries: Receiver<Delivery>,
}

impl Head {
    pub fn open(kafka: &Kafka) -> Result<Self, Error> {
        let (report, deliveries) = crossbeam_channel::unbounded();
        let producer = settings(kafka, &PRODUCER).create_with_context(Reporter(report.clone()))?;
        Ok(Self { producer, topic: kafka.topic.clone(), report, deliveries })
    }

    pub(super) fn send(&self, number: usize, record: &Record) {
        let mut payload = vec![];
        encode(record, &mut payload);
        let record = BaseRecord::<(), _, _>::with_opaque_to(&self.topic, number);
        if let Err((error, _)) = self.producer.send(record.partition(PARTITION).payload(&payload)) {
            _ = self.report.send((number, Err(error.into())));
        }
    }

    /// Appends `records` in order, and gives the last one's offset. Nothing else may be under way.
    pub(super) fn append(&self, records: &[Record]) -> Result<u64, Error> {
        records.iter().for_each(|record| self.send(0, record));
        let answers = Vec::from_iter(self.deliveries.iter().take(records.len()));
        answers.into_iter().try_fold(0, |last, (_, offset)| Ok(offset?.max(last)))
    }

    /// Why the client can append nothing ever again, if that is so.
    pub fn fatal_error(&self) -> Option<Error> {
        self.producer.client().fatal_error().map(|(_, reason)| Error::Log(reason))
    }
}

#[derive(Debug)]
pub(super) struct Logged {
    pub offset: u64,
    /// By the clock of the broker that led.
    pub at: Millis,
    pub record: Record,
}

/// Where records are read, in order and with none left out.
pub struct Tail {
    consumer: BaseConsumer,
    topic: String,
    next: u64,
    /// A hash of the record before that, and when it came.
    last: Option<(u64, Instant)>,
    hasher: RandomState,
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
        let (topic, hasher) = (kafka.topic.clone(), RandomState::new());
        Ok(Self { consumer, topic, next, last: None, hasher, is_checking: false })
    }

    /// The offset of the record that comes next.
    pub fn position(&self) -> u64 {
        self.next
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
        let hash = self.hasher.hash_one((offset, at, payload));
        match self.last {
            Some((last, _)) if self.is_checking => {
                (self.is_checking, self.last) = (false, Some((last, Instant::now())));
                return if hash == last { Ok(None) } else { Err(Error::LogDiverged) };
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
        let record = decode(payload).next().and_then(Result::ok);
        let record = record
            .ok_or_else(|| Error::Log(format!("this version cannot read record {offset}")))?;
        (self.next, self.last) = (offset + 1, Some((hash, Instant::now())));
        Ok(Some(Logged { offset, at, record }))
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
