# A sample of training rows in place of guesses about a model

**Problem.** XGBoost that was trained on a sparse matrix of two numeric columns gave 12,077 alerts in a job, and 4,833 in the library. It was the remainder of several rounds of
[reading the training form from a model's last bits](wrong-10-models-score-otherwise.md) and [from the shape of its splits](wrong-22-models-of-sparse-matrices.md). Such a model can be byte for byte
that of a twin trained on another form, so no sign can be complete. The same signs refused some right jobs (promise-50).

**Rule.** The form matters if the library gives the same numbers other scores in another form. Then `chunkwise.model` needs it shown: by an attribute that keeps a training value, by a scaler that takes no
sparse matrix, or by a sample. Whether it matters is computed from the model: XGBoost has a split that sends zero and a missing value different ways; LightGBM has one that rounding moves an integer across.

| option | why not, or why |
|---|---|
| more signs | every round left twins, and refused other right models |
| always ask for a sample | breaks programs with forests, plain linear models and most of LightGBM, for no gain |
| without a sample, refuse only a row on which the forms differ | a job then fails late and by its data, and scores each row two or three times. 0.3 did so for 32 bits |
| keywords such as `sparse=True` | the user would have to know that a `ColumnTransformer` gave a sparse matrix, or what type a mixed frame is scaled in. The first scaler's own `transform` of the sample says both |
| **a sample, where it matters** | also lets the function be compared with the library on real rows |

`dtype=` stays, since it states a fact and 0.3 documented it. A `DMatrix` is no sample: it does not tell an absent zero from a NaN or from its `missing=` value.

**The same mistake elsewhere.** Listing what each library does with each form gave two more cases. Scalers multiply a sparse matrix by the inverse of their scale, where they divide an array, and the last bit picks a branch for a value on a split.
A frame of `float32` and `int64` columns is scaled in 64 bits, but its short columns were rounded before; a job's unrounded cents then fall beside XGBoost's splits. Both now follow the sample.

**Cost.** Nearly every XGBoost model and every `StandardScaler` pipeline now needs one more argument. The package went from 1,006 lines to 813. Making the function for 200 trees took 0.13 to 0.17 s of processor time, against 0.09 to 0.14
(three runs each, in turn, on a busy machine). Scoring a dense model does the same arithmetic as before; a sparse one compares each feature with zero, and stays native code. Scoring was not timed again.

**Tests.** `tests/system/test_models.py`: four kinds of matrix, sparse and dense, in both types behind each scaler that keeps zeros; LightGBM with one large split; `float16`; and models that need no sample, in every form.
The tests of the deleted signs went with them.
