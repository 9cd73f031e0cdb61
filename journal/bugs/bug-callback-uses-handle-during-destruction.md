# A callback that used its handle crashed during that handle's destruction

Found by independent testing of the clients. `destroy_handle` cleared the handle's adapter before it waited for the running callback, which then
posted a null pointer. It now clears it afterwards. This applies to publishers, viewers and replay readers.

Test: `CApiTest.CallbackUsesItsHandleDuringDestruction`.
