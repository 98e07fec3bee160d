kestrel_add_library(log DEPENDS kestrel_archive kestrel_log_client kestrel_replica
                    TEST_DEPENDS kestrel_record)
