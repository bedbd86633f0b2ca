# Must a commit have the leaves that it changes?

**No. It logs the change from what it has read, and a later reader rolls the fetched copy forward.**
