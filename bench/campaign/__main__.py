"""Measures a real cluster: logged antennas in, through a graph, to a reader.

Have your launcher run the same command on every host, at about the same time, with --me for its place in --hosts.
The first host has etcd, the coordinator and the reader, and prints the result. The others are the machines.

    srun sh -c 'python3 bench/campaign network --hosts c0,m1,m2,m3 --me $SLURM_PROCID --dir /data/trial --out results'
    srun sh -c 'python3 bench/campaign trial graph.toml --key key --rate 20000 --hosts ...'
    python3 bench/campaign check results/trial.json      # afterwards, anywhere
"""
import argparse
import signal
import sys
from pathlib import Path

import audit
import check
import network
import strikes
import times
import trial

ROOT = Path(__file__).resolve().parents[2]


def add_site_options(parser, name):
    parser.add_argument("--hosts", required=True, type=lambda text: text.split(","), metavar="HOST,HOST,...")
    parser.add_argument("--me", required=True, type=int, help="this host's place among them, from 0")
    parser.add_argument("--dir", required=True, type=Path, help="on the disk to measure; a folder in it is made and removed")
    parser.add_argument("--out", required=True, type=Path, help="for the logs, and on the first host NAME.json")
    parser.add_argument("--name", default=name, help="give each of a series its own")
    parser.add_argument("--port", type=int, default=7400, help="the first of about six for each host")


def add_trial_options(command, name):
    command.add_argument("graph", type=Path)
    add_site_options(command, name)
    command.add_argument("--key", required=True, help="the same file of 32 bytes or more on every host")
    command.add_argument("--tidelock", default=ROOT / "build/tidelock")
    command.add_argument("--seconds", type=float, default=15)
    command.add_argument("--warm-up", type=float, default=4, help="seconds before those, which are not counted")
    command.add_argument("--seed", type=int, default=1, help="of the antennas' noise")
    command.add_argument("--agent", default="", metavar="OPTIONS", help="more for each agent, as --agent=--no-pinning")
    command.add_argument("--declare", metavar="NAME", help="tell each agent what `network` measured under that name, and with --remote have the faster machines send more of the antennas")
    command.add_argument("--fixed-senders", action="store_true", help="send each antenna from the machine that first logs it, wherever its head goes")
    command.add_argument("--remote", action="store_true", help="likewise, but from another machine than that")
    command.add_argument("--submit", default="", metavar="OPTIONS", help="more for submit")


def main():
    parser = argparse.ArgumentParser(prog="campaign", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("network", help="iperf3 from every machine to four others, all at once")
    add_site_options(command, "network")
    command.add_argument("--seconds", type=int, default=5)
    command.set_defaults(action=network.measure)

    command = commands.add_parser("trial", help="one run of a graph, on a fresh cluster")
    add_trial_options(command, "trial")
    command.add_argument("--rate", default="max", help="of the antennas, in rounds/s")
    command.add_argument("--retain", type=int, default=100_000)
    command.add_argument("--victims", default=[], type=lambda text: list(map(int, text.split(","))), metavar="N,N,...",
                         help="hosts that your launcher will strike: they are no fixed senders. "
                              "After a power cut, run the same command there again")
    command.add_argument("--victim-coordinates", action="store_true", help="the first of them, and not the first host")
    command.add_argument("--freeze", nargs="+", metavar=("NODE", "SECONDS"), help="stop that node for each of these times in turn")
    command.add_argument("--audit", type=int, metavar="ROUNDS", help="afterwards, stop the run and audit so many of its last rounds")
    command.set_defaults(action=trial.run)

    command = commands.add_parser("strikes", help="what each fault cost a trial that had a rate")
    command.add_argument("result", type=Path)
    command.add_argument("strikes", nargs="+", metavar="NAME@UNIX_TIME")
    command.add_argument("--seconds", type=float, default=20, help="that each lasted")
    command.set_defaults(action=strikes.run)

    command = commands.add_parser("times", help="where a trial's time went")
    command.add_argument("result", type=Path)
    command.set_defaults(action=times.run)

    command = commands.add_parser("audit", help="one run flat out, and then audits of it, on a fresh cluster")
    add_trial_options(command, "audit")
    command.add_argument("--at-once", default="auto", metavar="N,N,...", help="the whole is audited in each of these numbers of pieces")
    command.add_argument("--live", default="alone,beside", metavar="NAME,...", help="runs at half the rate; all but `alone` have an audit beside them")
    command.set_defaults(action=audit.run, retain=2**62, victims=[], victim_coordinates=False, freeze=None)

    command = commands.add_parser("check", help="compare every byte that trials read with what their graph must give")
    command.add_argument("results", nargs="+", type=Path)
    command.add_argument("--tidelock", default=ROOT / "build/tidelock", help="the build that ran them")
    command.add_argument("--include", default=ROOT / "include", help="that build's headers")
    command.set_defaults(action=check.run)

    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # So that children are ended on the way out.
    sys.exit(options.action(options))


main()
