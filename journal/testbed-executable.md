# The testbed's own executable

The relay's executable contained the testbed and the simulator, which a production host never runs. They are now
`zephyr-testbed`, and the relay's code is 8.7 MB instead of 9.9 MB.

`zephyr` registers those commands with their descriptions only, and calls `execv` with its unchanged arguments
when the parser reaches one. The process keeps its id, so signals and exit codes need no forwarding, and help and
errors come from the real parser. `zephyr fault` stays, because it only writes to a socket.

Each program finds the other by adding or removing the suffix `-testbed` of its own path. With fixed file names,
a copy named `zephyr-old` beside a newer build would silently start the newer relays in a comparison.
