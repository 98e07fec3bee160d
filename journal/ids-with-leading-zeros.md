# Padded IDs and tables named other items

Found by a model review of release 0.4.0, on real processes.

**Symptoms.** A `PUT` for product `"00123"` deleted the images of product `"123"`, and an import of images `"0042"` and `"42"`
kept one. `delete_products` with a pandas `DataFrame` of the IDs 2, 3 and 4 deleted product 0.

**Causes.** The API, the import and the client each read a string of digits as its number. The client called `list()` on
any iterable, and a `DataFrame` iterates over its column labels.

| Option for padded IDs | Result |
|---|---|
| Store the string | Changes every stored format, and the ID's size |
| Refuse only a collision | Needs the original spelling of every stored ID |
| Refuse a leading zero in every number | Breaks change feeds that pad their sequence numbers, which are harmless |
| **Refuse it in image, product, merchant and buyer IDs** | Chosen. Each ID has one string, which is also the one that replies hold |

`JsonValue::read_id` is the strict reader, so a new field is strict unless it asks for `read_uint64`. A cursor is an image ID,
and is strict too. Versions, log positions and categories may be padded.

Every list argument of the client passes through `convert_to_list`, which refuses an `ndim` other than 1. Taking the only column of a
table was rejected: with `header=None`, its first value may be a header. An independent test then showed the same fault for a `dict`, whose keys are row indexes
after `Series.to_dict()`, and for a `memoryview` of bytes. Both are refused, since either the keys or the values of a mapping may be the IDs.

**Tests.** `test_number_forms.py` and `test_arguments.py`.
**Cost.** A client that pads all of its IDs to one width had no collisions, and must now strip the zeros.
