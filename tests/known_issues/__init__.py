"""One strict expected failure for each known issue of the README."""
