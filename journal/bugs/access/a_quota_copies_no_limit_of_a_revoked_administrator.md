# `admin quota` made a revoked administrator's limit last

**Found by.** A developer, by reading, and then on real processes.

**How it showed.** Two sites had restarted, and could not hear each other. An administrator whom one of them had revoked
limited a container to one file. The operator then set `--bytes`. Her limit on files outlasted the heal.

**Cause.** The command fills in the limit that it is not given from what is in force. That made her unchecked act a part of his.

**Fix.** While the limits in force are unchecked, it asks for both, as it does while a site is silent. Leaving hers out instead
would lift a good administrator's limit if she had revoked him.

**Test.** The case of this name.
