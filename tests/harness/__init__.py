"""Starts test clusters and calls their public API. Uses only the standard library."""
