# wrong-497: Some settings of packages stayed behind

**Found by** an independent tester (a model), and further ones by a developer (a model).

**How it showed.** A registered accessor was missing in the job. pandas' options were ignored if the job reached it only through scikit-learn. So were the texts of masked items and polynomials, networkx's and XGBoost's settings, and scikit-learn's experimental imports.

**Cause.** An accessor hides the analyst's class in an object of pandas. Settings were sent only for required packages, and these were not among them.

**Fix.** An accessor that the job names is refused. A package that the job asks another for counts as reached. The settings are sent.

**Test.** The cases on accessors and settings at the end of `tests/client/package_jobs.txt`.

**Cost.** A job of scikit-learn, networkx or Arrow that mentions NumPy, SciPy or pandas needs the client's version of that too.
