# Idle connections kept everybody from logging in

## How it showed

Found by the tester of the fix for the holes of writers. A read-only user laid the startup options of 1,067 idle connections between
prepared statements, and freed those. Of 200 logins of the administrator, 8 at a time, 191 were then closed. With TLS, 4,000 idle
connections of the ledger did the same without any trick.

## Cause

What a connection had allocated before its login stayed charged to the strangers, and lately the holes around it too. So they were
over their share although none was there, and each newcomer pushed out whoever was logging in.

## Fix

The stranger's account is closed at the login. The buffers are made anew under the user's account, and the startup message is dropped
(RE1). And 32 strangers always have a place (RE2), so that logins do not push each other out of a server that is full for any other reason.

## Tests

`Limits.WhatSessionsKeepDoesNotUseUpTheShareOfThoseWhoLogIn` and `Limits.ClientsThatLogInTogetherDoNotPushEachOtherOutOfAFullServer`.

## Cost

Those 32 may be over the strangers' share. The object that holds a client's TLS session is no longer counted by the heap, but only
by the 16 KiB that are added for TLS.
