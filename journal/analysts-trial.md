# An analyst's trial

This trial was model-run: a model, not a person, worked as a fraud analyst from the README and the analysts' pages alone.
It wrote [a notebook](../examples/fraud_alerts.ipynb) and ran it through a Jupyter kernel on Python 3.13, with three local nodes.

The notebook ran at the first attempt. Its alerts matched pandas and XGBoost on the same snapshot, with scores within 1e-6,
both while writes streamed in and after the second save.

## Timings

Seconds, from one run each on a shared machine. The large run has 500,000 accounts.

| step | 20,000 transactions, 2 cores | 10 million, 8 cores |
|---|---|---|
| import, and start the cluster | 2.1 | 2.0 |
| make the data | 0.05 | 5.1 |
| load three tables | 0.5 | 8.4 |
| sample into a frame (10,000 and 200,000 rows) | 0.1 | 0.6 |
| train 50 trees and convert them | 0.1 | 0.3 |
| score under writes, into a frame (226 and 172,256 alerts) | 0.2 | 2.0 |
| check in pandas | 0.06 | 8.9 |
| save | 0.1 | 1.5 |
| write 5,000 more and save again | 0.07 | 1.7 |
| read the saved alerts and check them | 0.06 | 10.2 |
| plot | 0.8 | 0.8 |
| all, with the kernel's start and stop | 6.5 | 44 |

A plain join at the large size, counting transactions outside their account's home country, took 0.36, 0.31 and 0.28 s.
DuckDB 1.5.1, with its tables in memory and on the same cores, took 0.17, 0.16 and 0.16 s for the same count.

## Tripped over

The trial changed nothing in the product.

- **A second table sends a returned list through the driver.** The receipt says "is brought to the driver for code in another file",
  though the guide says that returning a list streams it. Saving 10 million pairs took 0.7 s from one table, and 7.8 s with a
  second table of two records. Returning them took 2.3 and 7.8 s.
- **`to_pandas()` is the slow way to a frame.** For 10 million records of four columns it took 3.7 s, and `to_arrow().to_pandas()` 0.9 s.
- **`explain` names things that the analyst never wrote:** `entries[account]` for `by_id`, and `items`, `total` and `others`. It also lists
  a generated function for each second table, and the source of the model's scoring function.

## Afterwards

The generated code of a second table was a module of its own, and a collection that may cross to another module is brought to the driver. It is now in the job's module, and `explain` leaves it out.
`to_pandas` spent its time making a str for each field, which pandas then converted again. It now makes one for each distinct text, or hands pandas 3 its Arrow arrays.
`explain` marks the notes on variables that are not in the analyst's source.
