# A null lifted a guard

`"expected_version": null` appended at any version, and that is what JavaScript sends for `NaN`. The parsers took null and empty for absent, to be kind to scripts.

The same kindness let a null `id` make a retry write twice, an empty `token` skip the check for a restore, an empty `type` or `stream` widen a feed, and an empty
`cursor` beside `start=end` skip events. All now get 400. The command and imports were tried with empty values, and already refused them.

An empty `cursor`, `after` or `ticket` still means the start. Loops rely on that in their first turn, and it can only repeat what a reader has seen.
