# Seeds of the fault campaign that fail (open)

**Found by** `zephyr simulate`, from seed 1 on. The causes are unknown, and no fix was tried. A change of the backbone can move a failure to another seed.

    seed 190 failed at 119.705724 s: liveness: after 90 s without a fault, node site3/1 is not healthy
    seed 287 failed at 8.8 s: stall: the viewer at site2/0 gets no frame of stream6 from site0/4
    seed 401 failed at 104.763201 s: liveness: after 90 s without a fault, node site3/1 is not healthy
    seed 468 failed at 119.248516 s: liveness: after 90 s without a fault, node site0/0 does not reach site3/0
    seed 974 failed at 8.25 s: stall: the viewer at site0/4 gets no frame of stream0 from site0/5
    seed 1043 failed at 123.370379 s: liveness: after 90 s without a fault, node site3/1 is not healthy
    seed 1402 failed at 105.301611 s: liveness: after 90 s without a fault, node site0/0 is not healthy
