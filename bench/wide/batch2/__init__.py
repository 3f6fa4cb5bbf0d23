"""The second batch of jobs, written without sight of the engine."""
