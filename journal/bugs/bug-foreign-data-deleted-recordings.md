# A host that had run alone deleted a deployment's recordings

Found by independent testing of the operator's tools.

**Symptom.** A lone relay, or a node of a staging deployment, had deleted test broadcasts of `show`. After it joined a deployment, 0 of that deployment's 6 acknowledged segments of `show` replayed.

**Cause.** Its store passed its trim points to the other holders, although they referred to unrelated generations. Nothing compared the data directory with the deployment.

**Fix.** A node without a stored document refuses to start if its metadata has streams of a lone relay. One whose stored document lacks it refuses a file or a document of another deployment.
Emptying the directory by itself would have deleted recordings that nobody had asked to delete.

**Cost.** A lone relay's recordings cannot be carried into a deployment. A directory whose `configuration.bin` was deleted by hand is not recognized.

**Tests.** `test_node_refuses_the_streams_of_a_lone_relay` and `test_node_refuses_the_data_of_another_deployment`.
