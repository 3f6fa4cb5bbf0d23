"""Setting up logging in the usual ways is no change to the standard library."""

import logging


def test_a_job_logs_after_dict_config_has_closed_the_handlers(notebook):
    notebook.module.allow_any_library()
    notebook.module.patch(logging.lastResort, "_closed", True)  # As dictConfig leaves it.
    notebook.run("import logging\nlog = logging.getLogger('closed')")
    notebook.run("def job(rows):\n    log.debug('starting')\n    return len(rows)")
    notebook.compare()
