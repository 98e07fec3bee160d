kestrel_add_library(backup DEPENDS kestrel_archive kestrel_log_client kestrel_row_file
                    TEST_DEPENDS kestrel_log)
