"""Runs one topic under several seeds. A seed fixes the persistent factors, which move all lanes together."""

from dataclasses import replace

import numpy as np

from peermean.testing.topic import Topic


def create_topics(seed_count, **fields):
    return [Topic(seed=seed, **fields) for seed in range(seed_count)]


def copy_topics(topics):
    return list(map(replace, topics))


def run_sessions(topics, *arguments):
    return [topic.run_session(*arguments) for topic in topics]


def get_columns(sessions, name):
    """Return a row per session."""
    return np.array([session.get_column(name) for session in sessions])


def compute_coverage(sessions, expected_means):
    """Return the share of all lanes whose margin covers `expected_means`. A withheld lane is not covered."""
    return np.mean(np.abs(get_columns(sessions, "mean") - expected_means) <= get_columns(sessions, "margin"))
