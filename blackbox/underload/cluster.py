"""The extra in which relay 0 is three processes on three Kafka brokers, as in docs/guides/cluster.md."""

import asyncio
import os
import shutil
import signal
import subprocess
from asyncio import sleep
from random import Random
from typing import Any

from front import own_host

from .cluster_load import Load

CLUSTER_EXTRAS = {"cluster": 1.0}
RELAY = 0
FAULTS = ["pause process", "kill process", "wipe process", "restore process"]
FAULTS += ["pause broker", "kill broker", "pause two-brokers", "kill all-brokers"]


class Cluster:
    """Process 0 is the stage's own relay, which the stage kills only after the faults. This starts the other two."""

    def __init__(self, stage: Any) -> None:
        self.stage, self.plan = stage, Random(f"cluster {stage.args.seed}")
        self.brokers: dict[int, Any] = {}
        self.processes: dict[int, Any] = {}
        self.urls: list[str] = []
        self.load = Load(stage, self.urls)
        self.addresses = ",".join(f"{own_host()}:{19092 + 2 * k}" for k in range(3))
        stage.stock, stage.replaced = [], 0

    def folder(self, name: str) -> str:
        return os.path.join(self.stage.dir, name)

    async def script(self, k: int, *args: str) -> Any:
        with open(self.folder(f"broker{k}.out"), "a") as log:
            command = self.stage.args.broker, args[0], self.folder(f"broker{k}"), *args[1:]
            process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.stage.owners[process] = f"relay-broker{k}"
        return process

    async def start_brokers(self) -> None:
        for process in [await self.script(k, "format", str(k + 1), self.addresses) for k in range(3)]:
            assert await process.wait() == 0, "a broker could not be formatted"
        self.brokers = {k: await self.script(k, "start") for k in range(3)}
        self.urls += [f"ws://{own_host()}:{19100 + k}" for k in range(3)]
        await asyncio.gather(self.start_process(1), self.start_process(2))

    async def start_process(self, k: int) -> None:
        name, address = f"relay-process{k}", self.urls[k].removeprefix("ws://")
        options = f"--listen={address}", f"--data={self.folder(name)}", "--threads=1", "--connections-per-client=0"
        self.processes[k] = await self.stage.spawn(name, "relay", f"--kafka={self.addresses}", *options)
        assert await self.processes[k].stdout.readline(), "a process of the cluster did not start"

    def join(self) -> None:
        proxy = self.stage.fronts[RELAY]
        self.urls[0], proxy.siblings = proxy.backend, self.urls[1:]
        self.stage.sick.add(RELAY)

    async def hurt_process(self, how: str, seconds: float) -> None:
        k = self.plan.choice([1, 2])
        data = self.folder(f"relay-process{k}")
        if how == "pause":
            return await self.pause([self.processes[k]], seconds)
        await self.kill([self.processes[k]])
        if how == "restore":
            shutil.copytree(data, data + ".old")
            await self.start_process(k)
            await sleep(seconds)
            await self.kill([self.processes[k]])
        if how != "kill":
            shutil.rmtree(data)
        if how == "restore":
            os.rename(data + ".old", data)
        await sleep(1)
        await self.start_process(k)

    async def hurt_brokers(self, how: str, count: int, seconds: float) -> None:
        chosen = self.plan.sample(range(3), count)
        if how == "pause":
            return await self.pause([self.brokers[k] for k in chosen], seconds)
        await self.kill([self.brokers[k] for k in chosen])
        self.brokers |= {k: await self.script(k, "start") for k in chosen}

    async def pause(self, processes: list[Any], seconds: float) -> None:
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        await sleep(seconds)
        for process in processes:
            process.send_signal(signal.SIGCONT)

    async def kill(self, processes: list[Any]) -> None:
        for process in processes:
            if process.returncode is None:
                process.kill()
            else:
                self.stage.log("crash", dev=self.stage.owners[process], what=f"exit code {process.returncode}")
        await asyncio.gather(*(process.wait() for process in processes))

    async def play(self) -> None:
        """Processes and brokers are hurt side by side. Members' deadlines count the whole relay as down meanwhile."""
        stage = self.stage

        async def inflict(faults: list[str]) -> None:
            while not stage.healed:
                for how, what in (fault.split() for fault in self.plan.sample(faults, 4) if not stage.healed):
                    stage.log("cluster_fault", how=how, what=what)
                    seconds, count = self.plan.choice([2, 6, 10]), {"two-brokers": 2, "all-brokers": 3}.get(what, 1)
                    await (
                        self.hurt_process(how, seconds) if what == "process" else self.hurt_brokers(how, count, seconds)
                    )
                    await self.load.goes_on()
                    await sleep(self.plan.uniform(1, 4))

        stage.log("relay_down", relay=RELAY, how="cluster", lost_from=None)
        await asyncio.gather(inflict(FAULTS[:4]), inflict(FAULTS[4:]))
        stage.log("relay_up", relay=RELAY)
        stage.sick.discard(RELAY)
