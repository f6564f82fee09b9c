//! `engines ENGINE DIR SECONDS`: 3,000 events a second over 1,200 tags, with the relay's keys,
//! synced every 10 ms or as often as the engine can.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

/// Table (0 for events, 1 for the index), key and value.
type Row = (usize, Vec<u8>, Vec<u8>);

fn open(engine: &str, dir: &str) -> Box<dyn FnMut(&[Row])> {
    std::fs::create_dir_all(dir).unwrap();
    match engine {
        "fjall" => {
            let db = fjall::Database::builder(dir).worker_threads(2).open().unwrap();
            let options = || fjall::KeyspaceCreateOptions::default().max_memtable_size(16 << 20);
            let tables = ["events", "index"].map(|name| db.keyspace(name, options).unwrap());
            Box::new(move |rows| {
                let mut batch = db.batch().durability(Some(fjall::PersistMode::SyncData));
                rows.iter().for_each(|(t, k, v)| batch.insert(&tables[*t], &k[..], &v[..]));
                batch.commit().unwrap();
            })
        }
        "lmdb" => {
            use heed::types::Bytes;
            let env =
                unsafe { heed::EnvOpenOptions::new().map_size(64 << 30).max_dbs(2).open(dir) };
            let env = env.unwrap();
            let mut txn = env.write_txn().unwrap();
            let tables: [heed::Database<Bytes, Bytes>; 2] =
                ["events", "index"].map(|name| env.create_database(&mut txn, Some(name)).unwrap());
            txn.commit().unwrap();
            Box::new(move |rows| {
                let mut txn = env.write_txn().unwrap();
                rows.iter().for_each(|(t, k, v)| tables[*t].put(&mut txn, k, v).unwrap());
                txn.commit().unwrap();
            })
        }
        "redb" => {
            let db = redb::Database::create(format!("{dir}/db")).unwrap();
            Box::new(move |rows| {
                let txn = db.begin_write().unwrap();
                let mut tables = ["events", "index"].map(|name| {
                    txn.open_table(redb::TableDefinition::<&[u8], &[u8]>::new(name)).unwrap()
                });
                rows.iter().for_each(|(t, k, v)| drop(tables[*t].insert(&k[..], &v[..]).unwrap()));
                drop(tables);
                txn.commit().unwrap();
            })
        }
        "sqlite" => {
            let mut db = rusqlite::Connection::open(format!("{dir}/db")).unwrap();
            db.execute_batch(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;
                 PRAGMA wal_autocheckpoint = 10000;
                 CREATE TABLE t0 (k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID;
                 CREATE TABLE t1 (k BLOB PRIMARY KEY, v BLOB) WITHOUT ROWID;",
            )
            .unwrap();
            Box::new(move |rows| {
                let txn = db.transaction().unwrap();
                for (t, k, v) in rows {
                    let sql = ["INSERT INTO t0 VALUES (?, ?)", "INSERT INTO t1 VALUES (?, ?)"][*t];
                    txn.prepare_cached(sql).unwrap().execute((k, v)).unwrap();
                }
                txn.commit().unwrap();
            })
        }
        other => panic!("no engine called {other}"),
    }
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (mut commit, seconds) = (open(&args[1], &args[2]), args[3].parse().unwrap());
    let zipf = WeightedIndex::new((1..=1200).map(|rank| 1.0 / rank as f64)).unwrap();
    let (mut rng, start, mut events, mut times) = (rand::rng(), Instant::now(), 0, vec![]);
    while start.elapsed().as_secs() < seconds {
        let (began, mut rows) = (Instant::now(), vec![]);
        while events < start.elapsed().as_millis() as u64 * 3 {
            let position =
                [&(!(events / 3000)).to_be_bytes()[..], &rng.random::<[u8; 32]>()].concat();
            rows.push((0, position.clone(), (0..650).map(|_| rng.random()).collect()));
            let z = rng.sample(&zipf) as u128;
            let terms = [rng.random(), rng.random(), 0, z, rng.random::<u8>().into()];
            for (field, term) in (0..).zip(terms) {
                let term = term.wrapping_mul(0x9e3779b97f4a7c159e3779b97f4a7c15).to_be_bytes();
                let value = (0..if field < 3 { 0 } else { 48 }).map(|_| rng.random()).collect();
                rows.push((1, [&[field], &term[1..], &position[..]].concat(), value));
            }
            events += 1;
        }
        commit(&rows);
        times.push(began.elapsed());
        std::thread::sleep(Duration::from_millis(10).saturating_sub(began.elapsed()));
    }
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    let written: f64 =
        io.lines().find_map(|l| l.strip_prefix("write_bytes: ")).unwrap().parse().unwrap();
    times.sort();
    println!(
        "{}: {events} events, {} commits (median {:.1?}, p99 {:.1?}), {:.0} us of CPU an event, {:.1} MB/s, {:.1} bytes written for each of JSON",
        args[1],
        times.len(),
        times[times.len() / 2],
        times[times.len() * 99 / 100],
        (cpu.tv_sec as f64 * 1e6 + cpu.tv_nsec as f64 / 1e3) / events as f64,
        written / 1e6 / seconds as f64,
        written / 650.0 / events as f64,
    );
}
