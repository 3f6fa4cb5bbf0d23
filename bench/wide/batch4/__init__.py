"""The fourth batch of jobs, written without sight of the engine. Labels are model-labelled."""
