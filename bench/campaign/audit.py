"""An observation flat out, and then audits of it: whole, two seconds at a time, and beside a live run at half the rate."""
import json
import math
import random
import subprocess
import threading
import time
import tomllib

from trial import Trial

SPANS = 3


class Audits(Trial):
    def audit(self, *options):
        """How many seconds it took."""
        began = time.monotonic()
        said = subprocess.check_output(self.tidelock("audit", "--run", "night", *options), text=True)
        assert said.startswith("identical"), said
        for caveat in said.splitlines()[2:]:
            self.say(caveat)
        return time.monotonic() - began

    def lead(self):
        self.start_agent("--coordinate-only")
        night, _ = self.observe("night", "max")
        subprocess.run(self.tidelock("stop"), check=True)
        while (status := self.status())["problems"]:
            time.sleep(0.2)
        (began, first), (ended, last) = night["timeline"][0], night["timeline"][-1]
        rounds, flat_out, second = status["round"], (last - first) / (ended - began), int(tomllib.loads(self.graph)["rate"])
        figures = {"rounds": rounds, "observed": flat_out, "audited": {}, "spans_s": []}
        self.say(f"observed flat out at {flat_out:.0f} rounds/s; {rounds} rounds")
        for pieces in self.options.at_once.split(","):
            seconds = self.audit(*([] if pieces == "auto" else ["--at-once", pieces]))
            figures["audited"][pieces] = rounds / seconds
            self.say(f"audited in {seconds:.1f} s, from the command to its exit, with pieces: {pieces}; {rounds / seconds:.0f} rounds/s")
        for first in random.sample(range(max(SPANS, rounds - 2 * second)), SPANS):
            figures["spans_s"].append(self.audit("--from", first, "--to", min(rounds, first + 2 * second)))
        self.say("2 s audited in " + ", ".join(f"{seconds:.1f}" for seconds in figures["spans_s"]) + " s")
        for name in self.live_runs():
            figures[name] = self.observe_live(name, int(flat_out / 2))
        self.save(night | {"audits": figures})
        self.finish()

    def live_runs(self):
        return self.options.live.split(",") if self.options.live else []

    def observe_live(self, name, rate):
        """With an audit for as long as it lasts, unless it is the one named `alone`."""
        over, progress = threading.Event(), []
        auditor = threading.Thread(target=self.keep_auditing, args=[over, progress])
        if name != "alone":
            auditor.start()
        result, reader = self.observe(name, rate, over.set)
        subprocess.run(self.tidelock("stop"), check=True)
        if name != "alone":
            auditor.join()
        start = result["started_at"]
        moments = [start + self.options.warm_up + i / 200 for i in range(int(200 * self.options.seconds))]
        lag = least_lag(result["status"])
        late = sorted(at - start - (reader.rounds_at(at) - lag) / rate for at in moments)
        audited = sum(progress) / self.options.seconds
        self.say(f"{name}: live at {rate} rounds/s was {late[len(late) // 2]:.3f} s late in the median, {late[len(late) * 99 // 100]:.3f} s at the 99th percentile, "
                 f"and {late[-1]:.3f} s at worst; "
                 f"{audited:.0f} rounds/s were audited")
        return {"rate": rate, "late_s": late[::len(late) // 20] + late[-1:], "audited": audited}

    def keep_auditing(self, over, progress):
        over.wait(1.5 + self.options.warm_up)
        while not over.is_set():
            audit = self.start("audit", self.tidelock("audit", "--run", "night"), stdout=subprocess.PIPE)
            while audit.poll() is None and not over.wait(0.05):
                pass
            if audit.poll() is not None:
                assert audit.stdout.read().startswith(b"identical")
                progress.append(self.status("--run", "night")["round"])
                continue
            for run in json.loads(subprocess.check_output(self.tidelock("runs", "--json"))):
                if run["name"].startswith("audit"):
                    progress.append(min((node["round"] for node in self.status("--run", run["name"])["nodes"]), default=0))
            audit.terminate()
            audit.wait()

    def take_part(self):
        agent = self.start_own_agent()
        for name in ("night", *self.live_runs()):
            self.send_antennas(name, agent, patience_s=600)
        self.wait_for("over", patience_s=600)

    @staticmethod
    def say(text):
        print(text, flush=True)


def least_lag(status):
    """An output's round r can be made from the input of rounds up to r less this. It is late from when that was sampled."""
    lags = {feed["node"]: 0 for feed in status["inputs"]}
    for _ in status["nodes"]:
        before = dict(lags)
        for link in status["links"]:
            if link["from"] in lags:
                lags[link["to"]] = min(lags.get(link["to"], math.inf), lags[link["from"]] + link["delay"])
        if lags == before:
            break
    return max(lags[output["node"]] for output in status["outputs"])


def run(options):
    with Audits(options) as audits:
        audits.lead() if audits.me == 0 else audits.take_part()
