# K25: the installed default sends tokens in the clear

**Status:** fixed

**How it showed.** An independent review read `deploy/apiary.env`: it listened on every address, with TLS commented out.

**Fix.** It listens on loopback. The lines that open it to the network are one block with those for the certificate. A self-signed certificate from the installer was rejected, since every client would have to be given it, or told not to check.

**Test.** `the_installed_settings_send_no_token_in_the_clear`.

**Cost.** A new board serves only its own machine until it has a certificate. An upgrade keeps a board's settings, so the changelog tells its owner what to change.
