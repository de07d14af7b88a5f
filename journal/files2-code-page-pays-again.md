# A reference or id that was read in a wrong code page is paid again

**Found** by a model-made test of payment files at 0c12027. `Dvoøák 17` was paid after `Dvořák 17`. 9e58f39 refuses it.

**Cause.** Since [all letters count](files-non-ascii-letters-ignored.md), the ASCII form matches only if a text shows damage. One code page
that is read as another gives valid letters.

**Open.** No fix was tried. One would compare each text's readings in the common code pages.

**Test:** the known failure `reference_that_was_read_in_another_code_page_matches`.
