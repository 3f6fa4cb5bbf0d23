# Models scored otherwise than their libraries

Found by an independent tester (a model), who compared a job's scores with `predict_proba` on the training frame.

| how it showed | cause | fix |
|---|---|---|
| LightGBM on an ordered `Categorical`: 5,776 alerts for 1,221 | its trees split on the codes, with ordinary `<=` nodes | refused. The model keeps the categories, but not which columns had them |
| a scaler before trees, trained on `float32` | the library scales in 32 bits. XGBoost's splits lie on values of the data, so the last bit picks the branch | the scalers round as the library does |
| `SGDClassifier("modified_huber")` | the trial rows all had margins at which both links give 0 | trial rows are made to have margins from -3 to 3, and go through the whole pipeline |
| XGBoost regressors missed by 2e-4 | it adds its leaves in 32 bits, and the trial allowed 1e-5 of the largest score | each sum is rounded to 32 bits, and the trial allows 1e-6 |
| a linear model with `float32` weights (found while fixing these) | BLAS adds in 32 bits, in an order of its own | refused, except for a scaled classifier whose weights have a norm of at most 12 |
| behind a scaler on `float32` or a mixed frame: scikit-learn's trees, a small XGBoost model, `HuberRegressor` (a second tester) | a pipeline that showed no sign of its type was taken for `float64` | more signs are read, and without any it is refused until `dtype` is given |
| XGBoost's `exact` method; linear classifiers on features that are not centred; rare seeds of default pipelines (a third tester) | `exact` splits between values. Trial rows lay near zero. A scaler's rounding and a few splits fitted by chance | `exact` is read as such, sums are bounded by the features' means, rounding is tried on a scaler with awkward numbers, and splits must all fit or lead beyond chance |

Rounding is Veltkamp's splitting, three operations on doubles, so scoring stays native code.

## Was it trained on 32 bits?

Three scalers keep the type in an attribute. `StandardScaler` does not, and refusing it before trees would refuse an everyday model. So `precision.py` reads the splits:

- LightGBM and histogram boosting split at the middle of two doubles, which is short if both were 32-bit floats.
- For whole numbers and cents, a split is exactly that of two such values under one arithmetic, and often not under the other.
- XGBoost's splits are outputs of the scaler. In 32 bits, many floats are no output at all.
- scikit-learn's splits near a feature's mean lead back to a 32-bit value, but only by the mean that was subtracted, which was rounded in 32 bits.
- A linear model's weights show the type if its solver keeps it. A copy is fitted on 40 rows to find that out.
- A sum that is a decimal fraction, as of cents, shows 64 bits. It must be so to the last bits, since the errors of 32-bit tenths may nearly cancel.
- A sum with lower bits than any likely 32-bit value has shows 64 bits. A short sum shows nothing: a frame of `float32` and `int64` columns has it too, and is scaled in 64 bits.

These signs are statistical. A sweep of 14 models, five kinds of values and five kinds of frame had 82 of 1,050 pipelines score otherwise. With the signs above, none of its 700 behind a
`StandardScaler` does, nor any of 15,000 random ones of 25 models.

## Tests and cost

`tests/system/test_models.py`: four scalers before five models, on whole, two-place and arbitrary values of both types, and the refusals.
Each XGBoost tree costs three more dependent operations a record. On three cores of a busy machine, 200 trees on 500,000 records took 1.9 to 2.9 s, where they took 0.8 to 0.9.

## Pipelines that show no sign

These were first refused until `dtype` was given, which hit 118 of 960 small random pipelines on `float64` that 0.2 scored rightly. Their `float32` twins show no sign either, so the choice moved to each row.
It is scored in both types, and refused if they differ. That alone would end a large job at one row in some thousands, so a row with a long fraction that no 32-bit float holds gets the score of 64 bits, which is the library's for those very numbers.

Of 1,920 such pipelines, each on over 2,000 rows, 50 on `float64` still meet a refusal. All are of whole numbers, and 45 are `HuberRegressor` or liblinear, whose twins are the same in every input. None on `float32` scores otherwise.
If the rows were cast to `float32` for the training and the job passes the uncast ones, 88 get the library's scores for the uncast rows. A row that is scored in both types takes twice as long.

## XGBoost after saving and loading

A saved model does not keep its method, so one made by `exact` was read as if its splits lay on values, and taken for `float64` (3 of 120 in the sweep scored otherwise). Its trees now show the method:
they note a leaf's weight before it is shrunk, and send missing values left.
