"""Framed links between members over mutual TLS 1.3."""
