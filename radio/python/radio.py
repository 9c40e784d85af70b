"""The correlator, from Python. See docs/correlator.md."""
from ._program import program, succeed
from .graph import Graph, _assignments
from .visibilities import Visibilities, decode, follow, read, utc  # noqa: F401


def stage(name, channel_bytes=None, /, **params):
    """A stage of your own, for correlator(). An array stage must say how many bytes it gives for each channel."""
    return ":".join([name, *([] if channel_bytes is None else [str(channel_bytes)]), ", ".join(_assignments(params))])


def correlator(*, plugins=(), voltage_stages=(), spectrum_stages=(), array_stages=(), triggers=(), **options):
    """The Graph that `tidelock correlator` writes. `flag_silent=10` is --flag-silent 10, and a tuple is LAT,LON.

    `beams` maps names to (right ascension, declination).
    """
    words = _words(**options)
    for flag, values in (("plugin", plugins), ("voltage-stage", voltage_stages), ("spectrum-stage", spectrum_stages),
                         ("array-stage", array_stages), ("trigger", triggers)):
        words += [f"--{flag}={value}" for value in values]
    return Graph.from_toml(succeed(program(), "correlator", *words).decode())


def recorrelate(cluster, start=None, stop=None, *, centres=(), **options):
    """Runs `tidelock recorrelate`, with options as for correlator(). Returns the names of the new runs."""
    words = _words(**{"from": start, "to": stop}, **options) + [f"--centre={ra},{dec}" for ra, dec in centres]
    return cluster._command("recorrelate", *words).split()


def orders(cluster, *, run=None):
    """The gains and delays that are in force, as the text of a file of orders."""
    return cluster._command("orders", *_words(run=run))


def receive(cluster, feed, pcap, **options):
    """Logs a capture of packets, as `tidelock receive --pcap` does. `format` may be what build_plugin() gave."""
    cluster._command("receive", feed, *_words(pcap=pcap, **options))


def trigger(cluster, output, folder, **options):
    """Has the cluster dump the voltages around each event, as `tidelock trigger` does. Returns that run's name."""
    return cluster._command("trigger", output, *_words(to=folder, **options)).strip()


def dump(cluster, folder, start, stop, **options):
    """Runs `tidelock dump`."""
    cluster._command("dump", folder, *_words(**{"from": start, "to": stop}, **options))


def _words(beams=None, **options):
    words = [f"--beam={name}:{ra},{dec}" for name, (ra, dec) in (beams or {}).items()]
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            words.append(flag)
        elif value is False and name == "standby" and options.get("source"):
            words.append("--no-standby")
        elif isinstance(value, (tuple, list)):
            words.append(f"{flag}={','.join(map(str, value))}")
        elif value is not None and value is not False:
            words.append(f"{flag}={value}")
    return words
