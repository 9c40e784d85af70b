"""Three sources that keep to real time, one of which begins early. Run as a program, this is such a source."""
import calendar
import os
import struct
import sys
import time

RATE, SIZE = 500, 256


def play(first_second):
    year = time.gmtime(first_second).tm_year
    began, seconds = time.time(), first_second - calendar.timegm((year, 1, 1, 0, 0, 0))
    for n in range(1000 * RATE):
        time.sleep(max(0, began + n / RATE - time.time()))
        header = struct.pack("<4I16x", seconds + n // RATE, 2 * (year - 2000) << 24 | n % RATE, 4 + SIZE // 8, 7 << 26)
        os.write(1, header + b"\x85" * SIZE)


def flagged_of_early_source(start, early_s, watch_s=12, is_live=False):
    """How many of its rounds are flagged, once any are or the others have logged so many seconds."""
    from support.lab import Lab, feed_status, need, ok, tl, until

    with Lab() as c:
        source = f"{sys.executable} {os.path.abspath(__file__)} {start} {early_s} {{input}}"
        c.graph.write_bytes(ok(tl(
            "correlator", "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start)), "--real", "--inputs", 3,
            "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
            "--source", source + " | tidelock feed --vdif --from {from}" + " --live" * is_live)))
        c.run()
        need(until(lambda: time.sleep(.5) or feed_status(c, "ant0")["acked"] >= watch_s * RATE
                   or feed_status(c, "ant2")["acked"], 150), "the others are not fed")
        need(status := until(c.status), "no status")
        flagged = next(feed["acked"] for feed in status["inputs"] if feed["name"] == "ant2")
        print(f"{flagged} of its rounds are flagged")
        return flagged


if __name__ == "__main__":
    play(int(sys.argv[1]) - int(sys.argv[2]) * (sys.argv[3] == "2"))
