kestrel_add_test(both_indexes_test SOURCES search_work_test.cc two_step_search_test.cc
                 DEPENDS kestrel_search_cost)
