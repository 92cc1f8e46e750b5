# `data_text` stored a question mark for half of a surrogate pair

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** An HTTPS append had a cut emoji in `data_text`. It succeeded, with another value.
- **Cause.** Java's encoder replaces what is not Unicode.
- **Fix.** Such a `data_text` or `metadata_text` is refused.
- **Test.** `ImportAndListTest.halfOfASurrogatePairInAnExactTextIsRefused`.
- **Cost.** One more pass over those fields.
