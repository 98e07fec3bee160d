kestrel_add_library(log_service DEPENDS kestrel_log_admission kestrel_log_archive
                    TEST_DEPENDS kestrel_log)
