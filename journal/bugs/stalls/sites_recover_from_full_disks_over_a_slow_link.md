# Refills never ended on a slow link

**Found by** an independent test of full sites.

**How it showed.** At 40 Mbit/s, 477 MiB were sent in 100 s for 36 MiB that a site lacked, with no progress, and a node grew to over 500 MiB.

**Cause.** A holder asked for 32 MiB at once, dropped answers after 3 s, and asked again behind them. The supplier queued without limit, and outside the link's cap.

**Fix.** Late answers are kept. The number of searches grows while answers take under a second and halves otherwise, and patience follows the last answer. A supplier keeps 32 answers for each asker at most, and sends them within the bulk ration. Two runs took 14 and 17 s and sent 67 and 78 MiB, and the largest node reached 50 and 174 MiB.

**Test.** The case of this name; `hollow::a_refill_keeps_to_the_cap`.
