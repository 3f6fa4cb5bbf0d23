"""python3 -m chunkwise export: the part of the command line that may need pyarrow."""

import argparse
import sys
from pathlib import Path

from .database import connect
from .errors import Error
from .export import export


def main() -> None:
    commands = argparse.ArgumentParser("python3 -m chunkwise")
    parser = commands.add_subparsers(required=True).add_parser(
        "export", help="write a table at one snapshot to a .parquet or .csv file"
    )
    parser.add_argument("table")
    parser.add_argument("file", type=Path)
    parser.add_argument("--columns", type=lambda names: names.split(","), help="a,b,c")
    parser.add_argument("--snapshot", type=int)
    parser.add_argument(
        "--plain",
        action="store_true",
        help="a CSV for programs: text that a spreadsheet would run or change is not marked",
    )
    place = parser.add_mutually_exclusive_group(required=True)
    place.add_argument("--dir", type=Path, help="a local cluster's folder")
    place.add_argument("--address", help="HOST:PORT,..., with the token in $CHUNKWISE_TOKEN")
    parser.add_argument("--ca-file", type=Path, help="turns on TLS")
    options = commands.parse_args()
    if options.file.suffix.lower() not in (".parquet", ".csv"):
        parser.error(f"{options.file} must end in .parquet or .csv")
    with connect(options.dir or options.address.split(","), ca_file=options.ca_file) as db:
        table = db.table(options.table)
        count = export(table, options.file, options.columns, options.snapshot, options.plain)
    print(f"wrote {count} records to {options.file}")


if __name__ == "__main__":
    try:
        main()
    except (Error, OSError) as error:
        sys.exit(f"chunkwise: {type(error).__name__}: {error}")
