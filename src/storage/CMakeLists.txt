pkg_check_modules(lmdb REQUIRED IMPORTED_TARGET lmdb)
pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
zephyr_add_module(storage SUBDIRECTORIES catalog deletion events spool
                  DEPENDS zephyr_wire PkgConfig::lmdb PkgConfig::rocksdb absl::btree)
