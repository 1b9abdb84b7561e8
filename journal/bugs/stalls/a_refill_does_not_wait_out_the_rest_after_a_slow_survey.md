# A site with room again left its copies hollow for 40 s

**Found by** the simulator (seed 1000061948 at `98b9276`).

**How it showed.** A full site's index was slow for a moment. Then the site had room, and stayed short of copies for over 20 s with nothing wrong.

**Cause.** A replica rests 24 times as long as a survey took, up to 40 s, unless the holder that asks is in a hurry. One that was full or had unchecked copies was. One that knew which bytes it lacked was not.

**Fix.** A holder that may lack bytes asks as one that is short of room does, so the replica rests four times as long as the survey took.

**Cost.** While a site seeks bytes, surveys can take a fifth of one background thread for each replica.

**Test.** `hollow::a_refill_does_not_wait_out_the_rest_after_a_slow_survey` in the simulator.
