# Trained models as plain Python

## Problem

Analysts score with scikit-learn, XGBoost and LightGBM. The cluster has only the standard library, and an answer must be CPython's.
Walking dumped trees by hand took 44 s for 200 trees on 10 million records, and took other branches than the library wherever
a value lay between a 32-bit threshold and its neighbour, or was missing.

## Options

| option | why not, or why |
|---|---|
| link the libraries into workers | three large dependencies in the sandbox, whose versions would have to match each client's |
| a built-in `score_trees(bytes, row)` with a Python twin in the client | fast whatever the compiler does, but one more operation that exists twice, and hand-written trees gain nothing |
| **ordinary closures over flat lists** | no code in the cluster knows about models. Their speed is that of the general treatment of fixed structure |

Only the last was built.

## What it took

- **32-bit thresholds.** scikit-learn's trees and XGBoost round the feature to 32 bits and then compare. Rounding in the job would cost a call for each
  feature. Rounding is monotonic, so the threshold is moved instead, to the greatest double that still rounds to the left: the midpoint between two
  32-bit floats, or the double below it if the tie goes up.
- **Missing values.** Each feature gives two inputs, one with NaN left alone and one with NaN as minus infinity. A split picks the one that sends a missing value
  its way, so every node is one `<=`. LightGBM's "zero is missing" becomes three such nodes.
- **Options that no reader knows.** A list of them would go stale with each release. So `model` scores 200 rows made of the thresholds and their
  neighbours, and refuses if the library disagrees. That is what refuses `SGDClassifier("modified_huber")`, which nothing names. [Those rows missed some cases](bugs/wrong-10-models-score-otherwise.md).

## Arrays as parameters

An array is not a list: `w * 2`, `w + w` and `w == 3` differ without an error. Sending `tolist()` always would give another answer in silence, and a list
subclass that refuses operators would keep the loop out of native code. So the function's syntax is checked, and only reading uses are allowed.

## Speed

As first written, 200 trees cost 14,000 ns a record, against XGBoost's 6,000 on the same busy cores. Once [fixed structure was specialised](specialising.md) and caught this
spelling too, 10 million records took 4.0 s on four cores, and XGBoost's `predict_proba` 11.8. Both found the same 40,745 alerts.
