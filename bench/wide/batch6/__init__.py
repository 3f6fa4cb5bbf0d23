"""A week of requests to a payments firm's teams. Weights and labels are model-labelled."""
