# One publisher's timed metadata stalled every stream of an edge

**Found by** independent testing of the control API.

**Symptom.** Frames with deeply nested `onTextData` items blocked a worker for 2 to 3 s each. So did RTMP tags with thousands of properties.

**Cause.** Both conversions used `nlohmann::ordered_json`, whose objects search linearly for a key and copy their subtrees when they grow.

**Fix.** JSON becomes AMF in one pass of the SAX parser, and AMF is written as JSON text directly, up to the size of an item. Of one frame, only the 320 KiB that a `MetadataWriter` can produce are parsed as JSON; further items reach FLV viewers as `onTimedMetadata`.

**Cost.** A repeated property name now stays repeated in the other format.

**Tests.** `FlvMetadataTest`, whose two tests of cost compare the processor time of inputs of equal size.
