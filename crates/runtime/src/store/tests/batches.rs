//! What the writer keeps in memory between messages, and between commits.

use std::time::Duration;

use super::*;

fn named(name: &str, at_ms: u64) -> Arrival {
    let mut post = post(at_ms, "hello");
    Arc::make_mut(&mut post.message).content.name = name.into();
    post
}

#[tokio::test]
async fn the_newest_name_stands_whichever_process_stored_the_ones_before() {
    let folder = tempdir().unwrap();
    let mut processes = [(); 2].map(|()| Process::open(folder.path()));
    let steps = [
        (0, "Ana", 10, "Ana"),
        (1, "Anna", 20, "Anna"),
        (0, "Ana", 30, "Ana"),
        (1, "Annie", 25, "Ana"),
        (1, "Nan", 40, "Nan"),
    ];
    for (process, name, at_ms, stands) in steps {
        processes[process].keep([named(name, at_ms)]).await;
        assert_eq!(processes[0].reader.names().unwrap()[&ANA], stands);
    }
}

#[test]
fn a_batch_is_stored_whole_before_any_of_it_is_announced() {
    let folder = tempdir().unwrap();
    let mut process = Process::open(folder.path());
    for at_ms in 1..=3 {
        process.store.keep(post(at_ms, "one of three"));
        assert!(process.updates.recv_timeout(Duration::from_millis(50)).is_err());
    }
    process.store.commit();
    assert!(matches!(process.updates.recv().unwrap(), Update::Posted { .. }));
    assert_eq!(process.reader.last_serials().unwrap().0, 3);
}
