kestrel_add_library(log DEPENDS kestrel_archive kestrel_log_client kestrel_record kestrel_replica
                    kestrel_summary)
