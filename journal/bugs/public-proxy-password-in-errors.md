# A proxy password with a slash appeared in errors

**Found** by a model-made tester at 798aa2b0. It was in a command's error, and in a mirror's public `/ready`.

**Cause.** The URL parser ends the authority at the slash, so the user and password became the host and port. Other invalid URLs were ignored, and the client connected directly.

**Fix.** With an invalid URL, each connection that needs the proxy fails with an error that names only the variable. An empty variable no longer hides its lower-case form.

**Test:** `password_with_any_character_is_neither_shown_nor_a_reason_to_connect_directly`.
