"""A small community as one release stored it: where its parts lie, and what its members are shown."""

import asyncio
import fcntl
import sys
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "app"))
from stage import Person, Stage, need, until  # noqa: E402

__all__ = ["Person", "need", "until"]

PASSPHRASE = "stored for the tests"
QUEUED = "written while the relays were down"
FILE = "The tides, hour by hour.\n" * 40
RELAYS = 3
PORT = 17447  # Below the ports that the system hands out.
DONE, QUEUED_CODE, INCOMPLETE = 0, 3, 4
QUESTIONS = (
    "members",
    "members --banned",
    "members --channel staff",
    "roles",
    "channels",
    "read general",
    "read staff",
    "search harbour",
)


class Release(Stage):
    """The homes and relays of one format. The signed log names the relays, so their addresses are fixed."""

    def __init__(self, moot: str, folder: str, number: int) -> None:
        super().__init__(moot, folder)
        self.path = Path(folder)
        self.archive = HERE / f"format-{number}.tar.xz"
        self.urls = [f"ws://127.47.{number}.{relay + 1}:{PORT}" for relay in range(RELAYS)]
        self.questions = list(QUESTIONS)
        self.relays: list[asyncio.subprocess.Process] = []

    def member(self, name: str) -> Person:
        person = Person(self, name)
        person.home = str(self.path / "homes" / name)
        return person

    async def start_relays(self, folder: str = "relays") -> None:
        self.relays, shim = [], str(self.path / "original.so")
        compiler = await asyncio.create_subprocess_exec("cc", "-shared", "-fPIC", "-o", shim, HERE / "original.c")
        need(await compiler.wait() == 0, "original.c did not compile")
        for number, url in enumerate(self.urls):
            listen, data = url.removeprefix("ws://"), self.path / folder / str(number)
            options = "--listen", listen, "--threads", "1", "--data", data
            self.relays.append(relay := await self.spawn("relay", *options, LD_PRELOAD=shim))
            need(await relay.stdout.readline(), f"the relay on {data} did not start")

    async def stop_relays(self) -> None:
        """One is killed, so that a folder that was not closed is stored too."""
        first, *others = self.relays
        first.kill()
        for relay in others:
            relay.terminate()
        await asyncio.gather(*(relay.wait() for relay in self.relays))

    def unlock(self) -> tuple[str, str]:
        """The options that open a protected home."""
        return "--passphrase-file", str(self.path / "passphrase")

    async def shown(self, person: Person, *options: str, code: int = DONE) -> dict[str, Any]:
        """The answer to each of the questions."""
        answers = {}
        for question in self.questions:
            exited, answer = await person.attempt(*question.split(), *self.unlock(), *options)
            need(exited in (DONE, code), f"{person.name}: `moot {question}` gave {exited}: {answer}")
            answers[question] = answer["partial"] if exited == INCOMPLETE else answer
        return answers


@asynccontextmanager
async def release(moot: str, number: int) -> AsyncIterator[Release]:
    """An empty stage. Runs of one format take turns, since they need the same addresses."""
    lock = Path(tempfile.gettempdir()) / f"moot-stored-{number}.lock"
    with lock.open("a") as turn, tempfile.TemporaryDirectory(prefix="moot-stored-") as folder:
        fcntl.flock(turn, fcntl.LOCK_EX)
        stage = Release(moot, folder, number)
        try:
            yield stage
        finally:
            await stage.end()
