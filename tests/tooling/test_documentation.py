from tests.harness.markdown import find_broken_links, list_relative_links
from tests.harness.processes import REPOSITORY_ROOT

JOURNAL = REPOSITORY_ROOT / "journal"


def test_journal_index_lists_every_entry_once():
    entries = [path.name for path in JOURNAL.glob("*.md") if path.name != "README.md"]
    links = [link for link in list_relative_links(JOURNAL / "README.md") if "/" not in link]
    assert sorted(links) == sorted(entries)


def test_every_relative_link_resolves():
    patterns = ("*.md", "docs/**/*.md", "journal/*.md")
    paths = [path for pattern in patterns for path in REPOSITORY_ROOT.glob(pattern)]
    assert find_broken_links(paths) == []


def test_missing_files_and_headings_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `a.b` title\n"
        "[ok](#the-ab-title) [ok](page.md) [ok](https://example.org/absent) `[code](absent)`\n"
        "```sh\n# comment\n[code](absent)\n```\n"
        "[file](absent.md) [heading](page.md#comment)\n"
    )
    assert find_broken_links([page]) == [(page, "absent.md"), (page, "page.md#comment")]
