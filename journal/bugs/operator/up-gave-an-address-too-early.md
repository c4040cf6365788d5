# `up` printed an address that was still refused

**Found by.** An independent model tester, page-8.

**How it showed.** The page could not be opened for about 2 s.

**Cause.** The address was printed before any process had started.

**Fix.** It is printed once it takes a connection.

**Test.** `test_the_address_that_up_prints_is_served`.
