# Many users on one node

Drivers and workers are reset between users: see `src/worker/checkpoint.h`.
