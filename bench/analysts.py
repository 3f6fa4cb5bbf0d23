"""Times an analyst's ways in and out, and a trained model. It needs pandas, pyarrow and XGBoost."""

import argparse
import math
import os
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy
import pyarrow
import pyarrow.parquet
import xgboost

import chunkwise
from chunkwise.frames import pages_to_arrow
from rig.dataset import Dataset
from rig.scorecard import spread

FEATURES = ["amount_usd", "risk_score", "latency_ms", "mcc", "lat", "lon"]
LOADED = "account ts txn_id amount currency country channel device ip descriptor".split() + FEATURES


def alerts(txns: Iterable[Any], score: Callable[[Sequence[Any]], float], limit: float) -> int:
    return sum(
        score([t.amount_usd, t.risk_score, t.latency_ms, t.mcc, t.lat, t.lon]) > limit for t in txns
    )


def timed(name: str, work: Callable[[], Any], rounds: int) -> Any:
    seconds = []
    for _ in range(rounds):
        started = time.monotonic()
        value = work()
        seconds.append(time.monotonic() - started)
    print(f"{name}: {spread(seconds)} s", flush=True)
    return value


def time_model(txns: chunkwise.Table, frame: Any, rounds: int) -> None:
    rows = frame[FEATURES].to_numpy("float32", na_value=math.nan)
    sample = slice(None, None, max(1, len(rows) // 200_000))
    trained = xgboost.XGBClassifier(n_estimators=200, n_jobs=len(os.sched_getaffinity(0)))
    trained.fit(rows[sample], frame.is_fraud[sample])
    score = chunkwise.model(trained, rows[sample])
    theirs = timed("XGBoost's predict, 200 trees", lambda: trained.predict_proba(rows), rounds)
    timed("the same in a job, first", lambda: txns.run(alerts, score=score, limit=0.5), 1)
    ours = timed("and again", lambda: txns.run(alerts, score=score, limit=0.1), rounds)
    print(f"{ours} alerts; XGBoost has {numpy.count_nonzero(theirs[:, 1] > 0.1)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=10_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    dataset = Dataset(options.records, 1, kind="payments")
    with tempfile.TemporaryDirectory() as folder, chunkwise.local(nodes=3) as db:
        file = Path(folder) / "payments.parquet"
        pyarrow.parquet.write_table(pages_to_arrow(dataset.pages([*LOADED, "is_fraud"])), file)
        txns = timed("loading Parquet", lambda: db.load("txns", file, LOADED[:3]), 1)
        narrow = ["account", "ts", "amount_usd", "country"]
        timed("four columns to pandas", lambda: txns.to_pandas(narrow), options.rounds)
        timed("four columns to Arrow", lambda: txns.to_arrow(narrow), options.rounds)
        time_model(txns, txns.to_pandas([*FEATURES, "is_fraud"]), options.rounds)


if __name__ == "__main__":
    main()
