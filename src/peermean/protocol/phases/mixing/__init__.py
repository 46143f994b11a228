"""Laplacian consensus on a Hamming graph of replicated vertices, with a filter over their copies."""
