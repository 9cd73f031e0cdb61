# The package wrote no configuration into an existing `/etc/zephyr`

**Found by** independent testing of operations, with a directory for certificates created before the installation. The relay then did not start.

**Cause.** `postinst` tested the directory instead of the configuration.

**Fix.** A first installation without `relay.toml` runs `zephyr init`, and sets the owner and mode of those files only.

**Test.** `test_installation_configures_an_existing_directory`.
