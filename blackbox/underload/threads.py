"""The extra in which members talk in threads, and its check. The replies themselves are judged like any other posts."""

from asyncio import sleep
from collections import Counter
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

from .checks import at, missing, some, was_in_reach
from .client import Client, posts_of
from .facts import Facts
from .files import FIRST_SEED, SHARERS

THREAD_EXTRAS = {"threads": 0.6}
ROOTS = 3
READERS = ("ada", "m3", "m4")  # Followers must fetch no history, or what they were sent live could not be judged.
PAGE = 7  # Small, so that a thread takes several.


def draw(seed: int) -> list[str]:
    plan = Random(f"threads {seed}")
    return [name for name, share in THREAD_EXTRAS.items() if seed >= FIRST_SEED and plan.random() < share]


class Threads:
    def __init__(self, stage: Any) -> None:
        self.stage = stage
        self.roots: list[str] = []

    async def say(self, client: Client) -> None:
        stage = self.stage
        stage.said += 1
        text = f"<{stage.said} from {client.name}>"
        if len(self.roots) < ROOTS:
            self.roots += filter(None, [await client.say("general", text)])
        else:
            root = stage.noise.choice(self.roots)
            client.log("threaded", root=root, text=text)
            await client.say("general", text, thread=root)

    async def read(self, client: Client, root: str) -> None:
        asked, life, whole = self.stage.now(), client.life, client.is_member
        request = dict(channel=self.stage.channels["general"], thread=root, limit=PAGE, fetch=True)
        request["pager"] = client.new_pager()
        posts: list[Any] = []
        anchor: object = "newest"
        while (page := await client.ask("posts", anchor=anchor, **request)) and life == client.life:
            posts, whole = page["posts"] + posts, whole and not page["partial"]
            if not page["more"]:
                replies = posts_of([post for post in posts if post["id"] != root])
                return client.log("thread", channel="general", root=root, asked=asked, whole=whole, posts=replies)
            anchor = {"before": {key: page["posts"][0][key] for key in ("at", "id")}}

    async def go_on(self) -> None:
        stage = self.stage
        while True:
            await sleep(stage.noise.expovariate(1))
            if not stage.healed and (client := stage.pick(lambda c: c.name in SHARERS and stage.can_speak(c))):
                stage.task(self.say(client))
            client = stage.pick(lambda c: c.name in READERS and stage.can_speak(c))
            if client and self.roots and stage.noise.random() < 0.3:
                stage.task(self.read(client, stage.noise.choice(self.roots)))


def whole_thread(f: Facts) -> Iterator[object]:
    for read in f.lines["thread"]:
        own = {line.text for line in f.lines["threaded"] if line.root == read.root}
        strays = [post[0] for post in read.posts if post[0] not in own]
        yield strays and f"{at(read)}: a thread has {some(strays)}, which are not its own"
        twice = [text for text, count in Counter(post[0] for post in read.posts).items() if count > 1]
        yield twice and f"{at(read)}: the pages of a thread have {some(twice)} twice"
        if read.whole:
            lacks = [m.text for m in missing(f, read, f.saved) if m.text in own and was_in_reach(f, read, m)]
            yield lacks and f"{at(read)}: a whole read of a thread lacks {some(lacks)}"


CHECKS: list[Callable[[Facts], Iterator[object]]] = [whole_thread]
