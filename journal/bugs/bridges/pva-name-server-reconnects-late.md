# With a name server, the pvAccess bridge came back 10 s late

It was an untested lead, which a model that worked on the bridges reproduced. After a server had been away for 0.5 s, a subscription through `EPICS_PVA_NAME_SERVERS` took 10.5 s to return,
against under 0.1 s with a search by UDP. Frames that were taken meanwhile never came.

The library connects to a name server again only every 10 s, but a new context does so at once. While the image channel is lost, the bridge asks for its `uniqueId` from a new context each second, and subscribes anew
once that is answered. Renewing the subscription each second was dropped on paper: a large first frame on a slow link would never get through.
tomoscan's variables still come back at the library's pace, so frames now wait 15 s for them, and not 10 s.

The cost is one search a second while the camera is away, and 5 s more of frames held while tomoscan is.
The test is `test_a_camera_that_is_found_through_a_name_server_is_back_before_the_library_asks_again`.
