# promise-713: Objects that hash by an id were slow or refused

**Found by** an independent tester (a model).

**How it showed.** With `def __hash__(self): return self.id`, 50,000 objects took 16.8 s to come back, for 0.8 s in 0.4, and a chain of 200 was refused. No release had this.

**Cause.** Each took a recipe that nests more deeply, and its id was compared with 200 hashes in Python.

**Fix.** Such a class needs no recipe if the job asks for no hash that it could be given. Otherwise an object without a kept hash has the plain recipe, and the comparison is cheaper. In one run the 50,000 took 1.4 s, and 2.0 s with `hash(self.id)`.

**Test.** `test_a_long_chain_of_objects_that_hash_by_id_comes_back`.

**Cost.** None.
