pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET lmdb)
zephyr_add_module(storage SUBDIRECTORIES catalog spool
                  DEPENDS zephyr_wire PkgConfig::lmdb absl::btree)
