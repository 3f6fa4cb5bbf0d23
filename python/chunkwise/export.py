"""What `chunkwise export` runs, since Parquet needs the analyst's own pyarrow."""

import argparse
import base64
import csv
import os
import sys
from collections.abc import Sequence
from pathlib import Path

from .database import Database, connect
from .errors import Error, InvalidInput
from .table import Table


def write_csv(table: Table, file: Path, columns: Sequence[str], snapshot: int | None) -> int:
    """In the forms that `load` reads."""
    binary = [name for name in columns if table.columns.get(name, "").startswith("bytes")]
    count = 0
    with file.open("w", newline="", encoding="utf-8") as text:
        writer = csv.writer(text)
        writer.writerow(columns)
        for count, record in enumerate(table.scan(columns, snapshot=snapshot), 1):
            for name in binary:
                record[name] = base64.b64encode(record[name] or b"").decode()
            writer.writerow([record[name] for name in columns])
    return count


def write_parquet(table: Table, file: Path, columns: Sequence[str], snapshot: int | None) -> int:
    records = table.to_arrow(columns, snapshot=snapshot)
    import pyarrow.parquet

    pyarrow.parquet.write_table(records, file)
    return len(records)


WRITERS = {".parquet": write_parquet, ".csv": write_csv}


def _connect(options: argparse.Namespace) -> Database:
    token, authority = options.token, options.ca
    if options.credentials:
        token = token or (options.credentials / "token").read_text()
        stored = options.credentials / "ca.pem"
        authority = stored if stored.exists() else authority
    if not options.dir and not options.address:
        raise InvalidInput("name the cluster with --dir or --address")
    if options.dir:
        return connect(options.dir, token=token)
    return connect(options.address.split(","), token=token, ca_file=authority)


def main() -> None:
    parser = argparse.ArgumentParser("chunkwise export")
    parser.add_argument("table")
    parser.add_argument("file", type=Path, help="its name ends in .parquet or .csv")
    parser.add_argument("--columns", type=lambda names: names.split(","), help="a,b,c")
    parser.add_argument("--snapshot", type=int, help="an epoch to read at, in place of the latest")
    parser.add_argument("--dir", type=Path, help="a local cluster's folder")
    parser.add_argument("--address", default=os.getenv("CHUNKWISE_ADDRESS"), help="HOST:PORT,...")
    parser.add_argument("--credentials", type=Path, help="a folder with its token and ca.pem")
    parser.add_argument("--token", help="or a token; by default $CHUNKWISE_TOKEN")
    parser.add_argument("--ca", default=os.getenv("CHUNKWISE_CA"), help="and its ca.pem")
    options = parser.parse_args()
    write = WRITERS.get(options.file.suffix.lower())
    if write is None:
        parser.error(f"{options.file} must end in {' or '.join(WRITERS)}")
    partial = options.file.with_name(options.file.name + ".partial")
    with _connect(options) as db:
        table = db.table(options.table)
        try:
            count = write(table, partial, options.columns or list(table.columns), options.snapshot)
            partial.replace(options.file)
        finally:
            partial.unlink(missing_ok=True)
    print(f"wrote {count} records to {options.file}")


if __name__ == "__main__":
    try:
        main()
    except (Error, OSError) as error:
        sys.exit(f"chunkwise: {type(error).__name__}: {error}")
