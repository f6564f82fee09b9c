use super::*;
use crate::limits::UNDO_WINDOW_S;
use crate::store::versions::Subject;

#[tokio::test]
async fn a_hidden_post_that_no_relay_is_known_to_keep_is_erased_only_after_the_window() {
    let (folder, only_copy) = (tempdir().unwrap(), post(1, "minutes"));
    let mut process = Process::open(folder.path());
    process.keep([only_copy.clone()]).await;
    process.store.close().unwrap();
    let (mut reader, of) = (process.reader, Subject::of(&only_copy.message).unwrap());
    reader.hides = Arc::new(|_, _, _| true);
    let text = || -> String {
        reader.archive.database.query_row("SELECT text FROM posts", [], |row| row.get(0)).unwrap()
    };
    let due = || reader.no_longer_spared(None).unwrap().len();

    reader.tidy(of, None).unwrap();
    assert_eq!((&*text(), due()), ("minutes", 0));
    reader.archive.run("UPDATE spared SET since_s = since_s - ?", [UNDO_WINDOW_S]).unwrap();
    assert_eq!(due(), 1);
    reader.tidy(of, None).unwrap();
    assert_eq!((&*text(), due()), ("", 0));
}
