# A Greek reference or id was paid again in upper case

**Found** by a model-made test of payment files at 0c12027. `ΤΙΜΟΛΟΓΙΟ 17` was paid after `Τιμολόγιο 17`.

**Cause.** Case folding kept the accent, which Greek capitals omit.

**Fix.** A spelling omits it, and also folds `ё`, the Romanian letters with a cedilla, and the Uzbek apostrophe. No release has recorded the
earlier digests.

**Test:** `variants_of_one_letter_match`.
