# A client in a zip refused jobs

An independent tester (a model) imported the client straight from its wheel. Every job that used the standard library was refused, because the [fresh Python](../a-fresh-library.md) was started on a file's path, which was inside the zip.
It now gets the text. `test_a_client_in_a_zip_packs_jobs_that_use_the_library` shows it. It costs nothing.
