# Long numbers that were near one another shared a hash

**Found by** an independent tester (a model). Release 0.5 has it too.

**How it showed.** A dict whose keys were 10,000 addresses of one IPv6 subnet, as ints, took 9 s, and one of 50,000 timed out. 10,000 Decimals of 22 digits took 26 s.

**Cause.** Equal numbers of different types must hash alike, so every number that was no 64-bit int was hashed by its nearest double. Neighbours have the same one, and each lookup then compared the key with all of them, as fractions.

**Fix.** Only a number that is exactly a double is hashed as that. Any other is hashed by its numerator and denominator in their lowest terms. That also mends Fractions such as n / (n + 1).

**Test.** `FlatKeys.NeighboursThatShareTheirNearestDoubleHaveOtherHashes`, which failed before.

**Cost.** None was measured. A short Decimal no longer needs a division.
