# Models scored otherwise than their libraries

Found by an independent tester (a model), who compared a job's scores with `predict_proba` on the training frame.

| how it showed | cause | fix |
|---|---|---|
| LightGBM on an ordered `Categorical`: 5,776 alerts for 1,221 | its trees split on the codes, with ordinary `<=` nodes | refused. The model keeps the categories, but not which columns had them |
| a scaler before trees, trained on `float32` | the library scales in 32 bits. XGBoost's splits lie on values of the data, so the last bit picks the branch | the scalers round as the library does |
| `SGDClassifier("modified_huber")` | the trial rows all had margins at which both links give 0 | trial rows are made to have margins from -3 to 3, and go through the whole pipeline |
| XGBoost regressors missed by 2e-4 | it adds its leaves in 32 bits, and the trial allowed 1e-5 of the largest score | each sum is rounded to 32 bits, and the trial allows 1e-6 |
| a linear model with `float32` weights (found while fixing these) | BLAS adds in 32 bits, in an order of its own | refused where the trial shows it, and for a regressor without a scaler |

Rounding is Veltkamp's splitting, three operations on doubles, so scoring stays native code.

## Was it trained on 32 bits?

Three scalers keep the type in an attribute. `StandardScaler` does not, and refusing it before trees would refuse an everyday model. So `precision.py` reads the splits:

- LightGBM and histogram boosting split at the middle of two doubles, which is short if both were 32-bit floats.
- For whole numbers and cents, a split is exactly that of two such values under one arithmetic, and often not under the other.
- XGBoost's splits are outputs of the scaler. In 32 bits, many floats are no output at all.

**Still open.** scikit-learn's own trees round their inputs to 32 bits in either case, so with values that are not round their splits show nothing. The score is then the library's
for `float64` rows, and differs from that for `float32` rows where a value is within a rounding of a split. The trailing zeros of the scaler's sums were considered
as a sign. They are also there when a frame of `float32` and `int64` columns is scaled in 64 bits, so that would have broken models that are right today.

## Tests and cost

`tests/system/test_models.py`: four scalers before five models, on whole, two-place and arbitrary values of both types, and the refusals.
Each XGBoost tree costs three more dependent operations a record. On three cores of a busy machine, 200 trees on 500,000 records took 1.9 to 2.9 s, where they took 0.8 to 0.9.
