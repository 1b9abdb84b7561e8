# Replies changed a carriage return in a key

**How it showed.** Random keys were checked against a model. `DeleteObjects` of `Icon\r` reported `Icon\n`, and so did a listing without `encoding-type`.

**Cause.** `s3s` writes the character as it is, and XML parsers read that as a line feed.

**Fix.** The server writes it as `&#13;` in every XML reply.

**Test.** `test_replies_keep_a_carriage_return_in_a_key`
