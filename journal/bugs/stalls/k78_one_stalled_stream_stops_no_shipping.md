# One stalled connection between sites delayed all of a node's large writes

**Found by** an independent test of the core.

**How it showed.** A relay took the bytes of one TCP stream and passed none on. From then on each large put of that node took over 30 s to flush.

**Cause.** TCP saw its bytes acknowledged, by the relay. Probes went by another connection and were answered. The puller left the author after 30 s and then went back to it, and nothing ever closed the connection.

**Fix.** On each connection between sites, the receiving node sends a receipt within 1.5 s of reading any bytes. A sender that has written and gets none for 10 s dials again.

Closing the connection when the puller gives up was the other option. It covers only lanes, and a puller sees only whole messages, so it cannot tell a slow link from a stalled one.

**Cost.** One byte, in a TLS record of its own, every 1.5 s on each busy connection. A connection that carries less than one TLS record of 16 KiB in 10 s is taken for stalled. Connections inside a site have no receipts.

**Test.** `tests/faults/stalls/k78_one_stalled_stream_stops_no_shipping.py`.
