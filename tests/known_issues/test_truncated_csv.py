"""A CSV file that ends within its last cell."""

from tests.integration.test_import_forms import check_csv_text
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="a valid file without a final line ending has the same bytes")
def test_file_that_ends_within_its_last_cell_is_refused(tmp_path):
    text = "image_id,product_id,merchant_id\n1,1,4001\n2,2,4001\n"
    check_csv_text(tmp_path, text, 2)
    try:
        check_csv_text(tmp_path, text[:-3], 2)
    except RuntimeError:
        return
    check_promise(False, "merchant_id=4001 was read as 40")
