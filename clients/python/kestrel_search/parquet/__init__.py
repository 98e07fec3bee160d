"""Converts Parquet data sets into the files that `kestrel import` reads. Needs pyarrow."""
