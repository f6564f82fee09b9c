"""What `broker start` checks first. Kafka may elect a broker that lacks records, and then cuts the good copies to match.

broker_checks.py stopped DIR      fails while the broker runs, since a log that grows would look damaged
broker_checks.py whole SEGMENT    reads Kafka's dump of the newest segment, and fails if acknowledged records are missing
broker_checks.py empty DIR        waits until a broker that has never run can do no harm
"""

import contextlib
import fcntl
import os
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

# Offset, length, leader's epoch, version, checksum and attributes. Events are JSON, so none can hold such zeros.
BATCH_HEAD = re.compile(rb"\0\0\0.{5}[\0-\5].{3}\0\0..\x02.{4}\0\x08", re.DOTALL)
# What one empty broker tells another. Kafka takes it for a request of a negative size, and hangs up.
EMPTY = b"\xffempty "
PATIENCE_S = 15


def is_running(folder: Path) -> bool:
    try:
        with (folder / "log" / ".lock").open() as lock:
            fcntl.lockf(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def is_whole(segment: Path) -> bool:
    """Only a last write that was never finished may be unreadable."""
    end, next_offset = 0, int(segment.stem)
    for line in sys.stdin.readlines():
        if line.startswith("baseOffset:"):
            batch = dict(re.findall(r"(\w+): (\S+)", line))
            if batch["isvalid"] != "true" or int(batch["baseOffset"]) != next_offset:
                break
            end, next_offset = end + int(batch["size"]), int(batch["lastOffset"]) + 1
    has_later_batch = segment.exists() and BATCH_HEAD.search(segment.read_bytes(), end + 1)
    return not has_later_batch and next_offset >= acknowledged(segment.parent)


def acknowledged(partition: Path) -> int:
    """Kafka notes this offset every few seconds."""
    notes, name = partition.with_name("replication-offset-checkpoint"), partition.name.rsplit("-", 1)
    rows = map(str.split, notes.read_text().splitlines() if notes.exists() else [])
    return next((int(row[2]) for row in rows if row[:2] == name), 0)


def await_safety(folder: Path) -> None:
    """Returns once both others are empty too, or the cluster has no partition that this one could come to lead."""
    settings = dict(re.findall(r"^([\w.]+)=(.*)", (folder / "server.properties").read_text(), re.MULTILINE))
    voters = re.findall(r"(\d)@([^,]+):(\d+)", settings["controller.quorum.voters"])
    others = {number: (host.strip("[]"), int(port)) for number, host, port in voters}
    own = settings["node.id"]
    brokers = ",".join(f"{host}:{int(port) - 1}" for number, host, port in voters if number != own)
    family, *_, address = socket.getaddrinfo(*others.pop(own))[0]
    server, empty, exchanging = socket.create_server(address, family=family), set[str](), threading.Lock()

    def hear(peer: socket.socket) -> bool:
        peer.settimeout(PATIENCE_S)
        said = peer.recv(len(EMPTY) + 1)
        empty.update(number for number in others if said == EMPTY + number.encode())
        return said.startswith(EMPTY)

    def answer() -> None:
        while True:
            with contextlib.suppress(OSError), server.accept()[0] as peer, exchanging:
                if hear(peer):
                    peer.sendall(EMPTY + own.encode())

    threading.Thread(target=answer, daemon=True).start()
    print("This broker is empty. It starts once another leads, or both others are started empty.", file=sys.stderr)
    # It must not outlive a `broker start` that is killed, or it would keep the port.
    parent = os.getppid()
    while os.getppid() == parent:
        is_any_running = False
        for number, (host, port) in others.items():
            with contextlib.suppress(OSError), socket.create_connection((host, port), PATIENCE_S) as peer:
                if number not in empty:
                    peer.sendall(EMPTY + own.encode())
                    hear(peer)
            with contextlib.suppress(OSError), socket.create_connection((host, port - 1), PATIENCE_S):
                is_any_running = True
        with exchanging:
            if len(empty) == len(others):
                return
        if is_any_running and others_lead(brokers, own):
            return
        time.sleep(0.5)


def others_lead(brokers: str, own: str) -> bool:
    command = [str(Path(__file__).with_name("broker")), "describe", brokers]
    described = subprocess.run(command, capture_output=True, text=True)
    if {"none", own} & set(re.findall(r"\sLeader: (\S+)", described.stdout)):
        print("No other broker leads. If that lasts, run: broker elect", brokers, file=sys.stderr)
        return False
    return described.returncode == 0


if __name__ == "__main__":
    if sys.argv[1] == "stopped":
        sys.exit(is_running(Path(sys.argv[2])))
    if sys.argv[1] == "whole":
        sys.exit(not is_whole(Path(sys.argv[2])))
    await_safety(Path(sys.argv[2]))
