# Picked records and unbuilt lists missed changes to classes

**Found by** an independent tester (a model), reading the code.

**How it showed.** A loop that changed an enum member's attribute, an object's `__class__` or a named tuple's defaults went on with the records that had been picked before: 64 alerts for 273.
A list that was never built was computed with a member's later attribute.

**Cause.** Both watches looked into a class's plain functions only. A search for more found a member's `_value_`, a static method's defaults and `__bases__`.

**Fix.** They now take in all that an enum's members hold, every function behind a method, property or partial, and the class of each object and the bases of each class.

**Tests.** `near/timing.txt`.

**Cost.** The driver checks one more pointer for each class and object after each picked record.
