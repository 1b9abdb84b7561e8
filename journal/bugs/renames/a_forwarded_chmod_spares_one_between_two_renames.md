# A forwarded change of mode undoes a later one

**How it showed.** One site gave a file mode 666. Unaware of that, another renamed it, gave it mode 600 and renamed it again. It ended with mode 666, and with the older value of an attribute. In 0.13.0 the later ones stayed.

**Cause.** A rename's put has the attributes and not the keys of their changes, so a resent change applies on top of them.

**Fix.** Each departure names the last change that its put does not list. A late write that could undo that, at any rename on its way, is not forwarded.

**Test.** The case of this name.
