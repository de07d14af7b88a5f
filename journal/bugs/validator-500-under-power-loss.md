# One 500 under power loss was not reproduced

**Found** by a model-made test of disk faults, which kept neither the response nor the log.

**Checked.** At 6685c0e, 33 simulated power losses of one to four validators gave no 500 in 23,482 submissions and 24,223 reads, and no validator logged a failed call.
Six recorded runs of gateways under kills and disk faults at 8d311ee have none either.

By reading, a validator answers 500 if a read of its storage fails, and clients then ask another. A gateway passes on only a validator's 400, 404 and 410.
It answers 500 only for a failure on its own host, and the caller repeats the call, as after any 5xx.

**Fix and test.** None, because no defect is known.
