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

## The rules in full, as of 0.6

| library | models |
|---|---|
| scikit-learn | linear models; decision trees, random forests and extra trees; `GradientBoosting*` and `HistGradientBoosting*` |
| XGBoost | estimators and `Booster`s of `gbtree` |
| LightGBM | estimators and `Booster`s |

Each may end a `Pipeline` of `StandardScaler`, `MinMaxScaler`, `RobustScaler` or `MaxAbsScaler` steps. The function takes the library's branches,
32-bit thresholds included, and its scores agree to 1e-6. XGBoost's sums are made in 32 bits, as its own are; with a logarithmic link, a large prediction agrees to six digits.

Anything else gets `Refused` with its name and the reason: several classes or outputs, categorical features (ordered ones too), scalers on `float16`, a linear model with `float32` weights (unless it is a classifier with small ones, behind a scaler), or an option that makes
the library's scores differ on 300 trial rows or on the sample. A model counts towards the size limit of a job.

### The sample

A library may score the same numbers otherwise in another form, and a model does not keep the form that it was trained on. `sample` shows it: one or more training rows just as `fit` got them, as a
NumPy array, a pandas frame, a SciPy sparse matrix or a list. The function then scores as the library does on rows of that form, so a feature that is `float32` in the sample is rounded to 32 bits. Up to 300 of the rows are
compared with the library, and none is sent to the cluster.

These models get `Refused` without a sample. Others need none.

| model | because |
|---|---|
| XGBoost, if any split tells a zero from a missing value, unless it is behind a scaler that takes no sparse matrix | it takes the zeros that a sparse matrix leaves out for missing values |
| a pipeline whose scalers do not keep the type of their rows, as a `StandardScaler` does not | scalers work in that type. `dtype="float64"` or `"float32"` may name it in place of a sample |
| trees, or a linear model on `float32`, behind scalers that all take a sparse matrix | they round otherwise in one |
| LightGBM or `HistGradientBoosting*` with no scaler, if its splits show that it was trained on `float32` | it compares in 64 bits. `dtype` may name the type. Splits among whole numbers show no type, and a row whose branch depends on it raises `ValueError` |
| LightGBM with no scaler, and with a split among integers over 2**24 | it rounds an array of integers to 32 bits |

For a `Booster`, pass what its `DMatrix` or `Dataset` was made from. XGBoost's does not keep its `DMatrix`'s `missing=`, so pass that too: `missing=math.nan` if you gave none. XGBoost's sparse matrix must store no zeros (`eliminate_zeros()`).

### NumPy and pandas values as parameters

In a cluster that has your environment, as `chunkwise.local` does, these travel as themselves, and this section does not apply. To any other they are sent as the plain values that act the same.

| value | becomes | if |
|---|---|---|
| a NumPy number | a Python number | it is no `float32` or `float16`, or the job only converts it with `float` or `item` |
| `Timestamp`, `Timedelta` | `datetime`, `timedelta` | it has no nanoseconds, and no zone with summer time |
| an array, as a parameter of its own | a list | the job's function only indexes it with integers, loops over it, or gives it to `len`, `zip`, `enumerate` or `in`; and it holds no 32-bit floats or times |

A job keeps those plain values, and stays parallel, for the operations on this list. Each is checked as the job runs, and a generated test compares each with NumPy 1 and 2 and their pandas. A result always has plain values.

| operation | while |
|---|---|
| `+`, `-`, `*`, `/`, `//`, `%`, `divmod`, `abs`, shifts and bitwise operators, also in a running total | integers and their result fit 64 bits, or the narrowest of the job's short integer types; no divisor is 0; `/` has no integer past 2**53; and no two bools are added or multiplied |
| `**`, `pow` | the result is a real number that fits, and a NumPy integer meets no float |
| comparisons, `in`, keys, `min`, `max`, sorting, `heapq`, `bisect` | a number meets no tuple or list, a NumPy integer no Decimal, and NumPy would round no integer |
| `round`, `sum`, `int`, `float`, `item`, formatting, and the common functions of `math` and `statistics` | their digits do not depend on which floats are NumPy's, or the code shows which are |
| a time's parts, sums and differences; a span times an integer, or divided by a span | it lies in the years 1678 to 2261, and crosses no change to or from summer time |

Your own functions and everyday containers may pass the values on. Any other job runs with stand-ins, which do only what a second generated test shows to agree with the libraries. Its loops over those are sequential.

All else is `Refused`, with the line and the operation: for example a total that NumPy would wrap, a division by zero, a float to the power of a NumPy integer, arithmetic on a `uint64` and an integer, or a member that only the library has.
Pass `x.item()`, `tolist()`, `to_pydatetime()` or `to_pytimedelta()`. The job is then parallel, and your own run agrees with it.

### Speed on an earlier build

`taskset -c 0-3 python3 bench/analysts.py`: 10 million records of 17 columns, on three nodes that share four cores of an AMD EPYC VM with the client. Ranges are of three runs.

| | seconds |
|---|--:|
| loading a Parquet file (one run) | 6.7 |
| four columns to pandas; to Arrow | 1.2; 0.44-0.46 |
| a job that scores with 200 XGBoost trees, whose features are often missing, if it adds in 64 bits. Its sums in 32 bits make that two to three times as long | 4.0-4.5 |
| XGBoost's own `predict_proba`, on an array in memory | 10.6-13.7 |
