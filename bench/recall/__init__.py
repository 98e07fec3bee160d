"""Measures recall through a cluster of real nodes, on differently shaped data."""
