"""The estimators of exact sessions: means, ranks and summed slopes without noise."""
