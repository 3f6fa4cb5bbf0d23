# Models whose library changed the training rows

An independent tester (a model) found that `chunkwise.model` scores the training rows otherwise than the library if XGBoost got them as a sparse matrix, or LightGBM as an array of integers over 2**24.
XGBoost takes absent zeros for missing values, and LightGBM rounds such an array to 32 bits. Neither model keeps that: each is byte for byte that of a dense `float64` twin.

**LightGBM** is fixed where its splits show it. A row of only integers is then rounded, as the library would do. Rounding every row scored the twin's finer rows otherwise. The signs are that all splits are halves, and that the large ones lie between 32-bit floats, in no coarser steps, by 20 bits of evidence.
Of 120 random models on such integers, 119 now agree on rows beside every split, and so do all 300 on `float64`. The one has few splits, all below 2**26.

**XGBoost** is fixed for one-hot columns, which scikit-learn makes sparse by default. Their only split parts missing values from ones. The twin has no zeros there, so a zero is refused, with the advice to pass None.
It takes two such features, since a dense flag may matter only when it is missing. It takes three if a third of the columns hold numbers or any is split at 0, 0.5 or 1, and eight more for each that is split nowhere else.
At first any such split ruled it out, so a column of ratings hid the training. A job could also catch the refusal, which now ends it as a guard's does.

Another independent tester (a model) found that feature names, or a scaler before the trees, hid it too. Names were taken for proof of a frame, which now takes types as well. The splits were compared with those of a 1, and now with those of what
the scalers make of it too. Both are needed, since a `MaxAbsScaler` makes a 1 of any weight. Behind a scaler that moves zeros, the rows were dense. `test_sparse_one_hot_columns_that_have_names_or_are_scaled` shows it.

**Still open.** A sparse matrix that was given both names and types passes for a frame. A sparse matrix of other numbers has splits like those of dense columns with NaN, whose zeros are real. A `StandardScaler` on `float16` is refused before trees, whose splits then have few bits. Before a linear model
its only trace is a short sum, which `float64` readings in sixteenths have too, and their rows are alike as well.

**Tests.** In `tests/system/test_models.py`: `test_lightgbm_on_integers_that_32_bits_do_not_hold`, `test_the_zeros_of_a_sparse_one_hot_matrix_are_refused`, and the expected failure `test_a_model_that_was_trained_on_a_sparse_matrix`.

An independent tester (a model) later compared 639 small models before and after the check of weights that are scaled to one. Six went from wrong to refused. Ten dense ones with NaNs, behind
`MinMaxScaler` or `MaxAbsScaler`, went from right to refused; they are part of promise-50.
