import pytest

from tests.faults.mutants import MUTATIONS
from tests.harness.processes import REPOSITORY_ROOT


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_applies_to_the_current_source(name):
    source = (REPOSITORY_ROOT / MUTATIONS[name].path).read_text()
    assert MUTATIONS[name].apply_to(source) != source
