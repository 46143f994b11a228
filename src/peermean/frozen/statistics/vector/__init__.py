"""The parts from which every estimator builds its vector, its circuit and its columns of figures."""
