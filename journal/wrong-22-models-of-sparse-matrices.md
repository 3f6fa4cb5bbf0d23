# Models whose library changed the training rows

An independent tester (a model) found that `chunkwise.model` scores the training rows otherwise than the library if XGBoost got them as a sparse matrix, or LightGBM as an array of integers over 2**24.
XGBoost takes absent zeros for missing values, and LightGBM rounds such an array to 32 bits.

**No fix is possible from the model.** The saved booster of a sparse matrix is byte for byte that of a dense one with NaN for each zero. That of the integers is the same as that of their rounded values in 64 bits. Both twins are
scored rightly, and are ordinary. The function agrees with the library on dense `float64` rows.

The same tester's `StandardScaler` on `float16` is refused before trees, whose splits then have few bits. Before a linear model it leaves no sign.

`test_a_model_that_was_trained_on_a_sparse_matrix` in `tests/system/test_models.py` is the expected failure.
