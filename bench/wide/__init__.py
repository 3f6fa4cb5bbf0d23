"""The wide set: ordinary jobs, written without sight of the implementation."""
