"""Compares the Kestrel indexes with published vector search libraries."""
