"""Work that runs beside the event loop, within limits on time and memory."""
