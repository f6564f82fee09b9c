//! The reader's device, through its command line and its local API.

use std::ffi::OsString;
use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use rusqlite::{Connection, OpenFlags};
use serde_json::{Value, json};
use tungstenite::WebSocket;
use tungstenite::stream::MaybeTlsStream;

use super::said::Said;
use crate::harness::{DEADLINE, MOOT, Member, Running, World, eventually, until};

struct App {
    socket: WebSocket<MaybeTlsStream<TcpStream>>,
    followed: Vec<String>,
    /// The `channels` of the last `unread` event.
    unread: Value,
    _process: Running,
}

pub struct Device {
    pub key: String,
    /// Relays are down, and commands are not to wait long for them.
    pub is_hurried: bool,
    member: Member,
    community: Value,
    /// What it runs until its upgrade.
    earlier_program: Option<OsString>,
    app: Option<App>,
}

impl Device {
    pub fn join(world: &World) -> Self {
        let (link, _steward) = (world.owner.invite([]), world.owner.steward());
        let mut device = Self {
            key: String::new(),
            is_hurried: false,
            member: world.home("bo"),
            community: world.owner.status()["community"].clone(),
            earlier_program: std::env::var_os("READ_UPGRADED_FROM"),
            app: None,
        };
        device.start(["init", "--name", "bo"]).exits(0);
        device.start(["join", &link]).exits(0);
        until("the steward holds no work", || world.owner.start(["outbox"]).wait().success());
        device.key = device.ask(["status"]).unwrap()["member"].as_str().unwrap().into();
        device
    }

    pub fn another(&self, address: &str) -> Self {
        let member = self.member.second_device("phone");
        let (key, community) = (self.key.clone(), self.community.clone());
        let phone =
            Self { key, is_hurried: false, member, community, earlier_program: None, app: None };
        phone.start(["recover", address]).exits(0);
        phone
    }

    fn start<'a>(&self, command: impl IntoIterator<Item = &'a str>) -> Running {
        let program = self.earlier_program.clone().or(std::env::var_os("READ_PROGRAM"));
        self.member.start_with(Command::new(program.unwrap_or(MOOT.into())), command)
    }

    /// What a command prints. It is an error if the command calls that incomplete, or could not fetch the post that it is about.
    pub fn ask<'a>(&self, command: impl IntoIterator<Item = &'a str>) -> Result<Value, Value> {
        let options = ["--json"].into_iter().chain(self.is_hurried.then_some("--timeout=1"));
        let mut asked = self.start(options.chain(command));
        match asked.wait().code() {
            Some(0) => Ok(asked.output().parse().unwrap()),
            Some(1) if asked.errors().contains("could not be fetched") => Err(json!([])),
            _ => Err(asked.exits(4).output().parse::<Value>().unwrap()["partial"].take()),
        }
    }

    fn open_app(&self) -> App {
        let process = self.start(["app", "--json", "--no-open", "--port", "0"]);
        let door: Value = eventually("the app listens", || process.output().parse().ok());
        let (mut socket, _) = tungstenite::connect(door["api"].as_str().unwrap()).unwrap();
        if let MaybeTlsStream::Plain(stream) = socket.get_ref() {
            stream.set_read_timeout(Some(DEADLINE)).unwrap();
        }
        socket.send(json!({ "token": door["token"] }).to_string().into()).unwrap();
        let mut app = App { socket, followed: Vec::new(), unread: json!([]), _process: process };
        app.read_until(|frame| frame["event"] == "account");
        app
    }

    /// Starts the app if it is not running.
    pub fn call(&mut self, method: &str, mut call: Value) -> Value {
        (call["id"], call["method"]) = (json!(1), json!(method));
        call["community"] = self.community.clone();
        let app = self.app.take().unwrap_or_else(|| self.open_app());
        let app = self.app.insert(app);
        app.socket.send(call.to_string().into()).unwrap();
        let mut reply = app.read_until(|frame| frame["id"] == 1);
        assert_eq!(reply["error"], Value::Null, "{call}");
        reply["result"].take()
    }

    /// The unread mark of a channel, as the app last pushed it.
    pub fn unread(&mut self, channel: &str) -> Option<Value> {
        self.call("trust", json!({}));
        let all = self.app.as_ref()?.unread.as_array()?;
        all.iter().find(|mark| mark["channel"] == channel).cloned()
    }

    pub fn follow(&mut self, channel: &str) {
        self.call("follow", json!({ "channel": channel }));
        self.app.as_mut().unwrap().followed.push(channel.into());
    }

    /// The channel that was followed last.
    pub fn unfollow(&mut self) {
        if let Some(channel) = self.app.as_mut().and_then(|app| app.followed.pop()) {
            self.call("unfollow", json!({ "channel": channel }));
        }
    }

    pub fn kill(&mut self) {
        self.app = None;
    }

    pub fn awaits_upgrade(&self) -> bool {
        self.earlier_program.is_some()
    }

    fn folder(&self) -> PathBuf {
        self.member.home.join("communities").join(self.community.as_str().unwrap())
    }

    /// How many of its stored posts have had their first text erased.
    pub fn erased_posts(&self) -> usize {
        let archive = self.folder().join("messages.db");
        let archive = Connection::open_with_flags(archive, OpenFlags::SQLITE_OPEN_READ_ONLY);
        let sql = "SELECT count(*) FROM posts WHERE erased";
        archive.unwrap().query_row(sql, [], |row| row.get(0)).unwrap()
    }

    pub fn upgrade(&mut self, said: &Said) {
        self.kill();
        if self.earlier_program.take().is_none() && std::env::var_os("READ_PROGRAM").is_none() {
            make_archive_old(&self.folder(), said);
        }
    }
}

impl App {
    fn read_until(&mut self, is_awaited: impl Fn(&Value) -> bool) -> Value {
        loop {
            let tungstenite::Message::Text(frame) = self.socket.read().unwrap() else { continue };
            let mut frame: Value = frame.parse().unwrap();
            if is_awaited(&frame) {
                return frame;
            } else if frame["event"] == "unread" {
                self.unread = frame["channels"].take();
            }
        }
    }
}

/// Leaves an archive as version 0.1.0 could: it lacks posts and edits, and says that it has all that was saved until now.
fn make_archive_old(folder: &Path, said: &Said) {
    let (present, old) = (folder.join("messages.db"), folder.join("old.db"));
    let database = Connection::open(&old).unwrap();
    database.execute_batch(include_str!("archive-0.1.0.sql")).unwrap();
    database.execute("ATTACH ? AS present", [present.to_str()]).unwrap();
    // That version erased a text only when its author deleted it.
    database.execute("CREATE TEMP TABLE posts AS SELECT * FROM present.posts", []).unwrap();
    for post in &said.posts {
        let unerase = "UPDATE temp.posts SET text = ? WHERE lower(hex(id)) = ? AND NOT deleted";
        database.execute(unerase, [post.first_text(), &post.id]).unwrap();
    }
    let kept = "serial % 3 OR id IN (SELECT id FROM present.unseen WHERE is_mention)";
    for (from, table, rows) in [
        ("temp", "posts", kept),
        ("present", "amendments", "kind != 'edit'"),
        ("present", "unseen", "1"),
        ("present", "marks", "1"),
    ] {
        let columns = "SELECT group_concat(name) FROM pragma_table_info(?, 'main')";
        let columns: String = database.query_row(columns, [table], |row| row.get(0)).unwrap();
        let copy =
            format!("INSERT INTO main.{table} SELECT {columns} FROM {from}.{table} WHERE {rows}");
        database.execute(&copy, []).unwrap();
    }
    let claims = "INSERT INTO main.gaps SELECT DISTINCT channel, unixepoch() - 1, NULL, x'00' FROM present.posts;
        UPDATE main.marks SET amended_from = 0, amended_until = unixepoch() - 1";
    database.execute_batch(claims).unwrap();
    database.close().unwrap();
    fs::rename(old, present).unwrap();
}
