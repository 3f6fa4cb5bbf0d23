"""The command line: python3 -m history {local,record,check} FOLDER."""

import argparse
import dataclasses
import sys
from pathlib import Path

from . import checker, machines, nemesis, record, recorder
from .transports import Cluster


def _parse():
    parser = argparse.ArgumentParser(prog="history", description="See docs/internals/checking.md.")
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster, record it under faults, and check")
    local.add_argument("--nodes", type=int, default=5)
    local.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    local.add_argument(
        "--faults",
        nargs="*",
        default=nemesis.FAULTS,
        choices=nemesis.FAULTS
        + nemesis.FURTHER_FAULTS
        + nemesis.PLANNED_FAULTS
        + nemesis.LINK_FAULTS,
    )
    remote = commands.add_parser("record", help="record a cluster that is already running")
    remote.add_argument("--address", required=True, help="every node, as HOST:PORT,...")
    remote.add_argument("--credentials", required=True, type=Path)
    check = commands.add_parser("check", help="check a record")
    check.add_argument("--messages", action="store_true", help="list the error messages too")
    for command in (local, remote):
        for field in dataclasses.fields(recorder.Options):
            flag = "--" + field.name.replace("_", "-")
            command.add_argument(flag, type=field.type, default=field.default)
    local.set_defaults(retention_seconds=nemesis.RETENTION_SECONDS)
    for command in (local, remote, check):
        command.add_argument("folder", type=Path)
    return parser.parse_args()


def _options(arguments):
    names = [field.name for field in dataclasses.fields(recorder.Options)]
    return recorder.Options(**{name: getattr(arguments, name) for name in names})


def _check(folder, show_messages=False):
    ops = record.read(folder)
    if show_messages:
        for message, count in checker.messages(ops).most_common():
            print(f"{count:>8}  {message}")
    report = checker.check(ops)
    print(report)
    return 1 if report.violations else 0


def main():
    arguments = _parse()
    folder = arguments.folder
    if arguments.command == "check":
        return _check(folder, arguments.messages)
    if arguments.command == "record":
        cluster = Cluster(arguments.address.split(","), arguments.credentials)
        return recorder.record(cluster, folder, _options(arguments))
    cuts_links = set(arguments.faults) & set(nemesis.LINK_FAULTS)
    kind = machines.Machines if cuts_links else nemesis.LocalCluster
    with kind(folder / "cluster", arguments.nodes, arguments.set) as cluster:
        faults = arguments.faults and nemesis.Nemesis(cluster, arguments.seed, arguments.faults)
        recorder.record(cluster.for_clients(), folder / "record", _options(arguments), faults)
    return _check(folder / "record")


if __name__ == "__main__":
    sys.exit(main())
