"""The third batch of jobs, written without sight of the engine. Weights are model-labelled."""
