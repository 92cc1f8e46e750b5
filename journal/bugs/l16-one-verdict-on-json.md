# L16: valid JSON was at random refused or read as base64

- **Found by.** A model tester, whose part was plain use.
- **How it showed.** An object with 10,000 numbered keys was stored, and then about one read in five gave `data_base64`, and one retry in
  five got 400. Separately, an import took data 1,002 levels deep, which then read as base64.
- **Cause.** Jackson's parser of bytes keeps a table of keys, and throws when many hash alike, with a new seed for each parse. And a line of
  an import was allowed the three levels that an append's body has above its data, though it has one.
- **Fix.** `JsonText` parses characters, with no table of keys. That also ends the second parse that explained a failure.
  `BodyReader.readLine` allows one level.
- **Tried.** Turning off only `FAIL_ON_SYMBOL_HASH_OVERFLOW` was rejected by reading: keys that collide are then searched one by one, on a
  network thread.
- **Test.** `AppendBodyTest.keysThatHashAlikeAreAlwaysJson` and `anImportNestsAsDeepAsAnAppend`.
- **Cost.** Each parse first decodes the text, which takes up to four times its size for that moment. This is on the path of HTTP appends
  and reads and of Java appends. Its speed was not measured. Data of 1,001 or 1,002 levels that was already imported still reads as base64.
- **A bug in the fix.** A model tester, whose part was these fixes, found that `"C:\uабвг"` was then stored as JSON, and made every page with it
  unparseable. Jackson's parser of characters looks only at the low byte of an escape's digits. `JsonText` now hides those that are not ASCII
  from it, so such an event is refused, or read as base64. The test is `AppendBodyTest.anEscapesDigitsAreAscii`.
  A throwaway comparison with a strict validator then agreed on 5,000,000 mutated texts.
