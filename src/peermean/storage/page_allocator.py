"""The free and used pages of the store's file."""

from peermean.storage.store_format import PAGE_SIZE, Extent


class PageAllocator:
    """First-fit allocation. Reused pages are already cached, and need no update of file system metadata."""

    def __init__(self, extents: list[Extent]) -> None:
        end = max(extent.offset + extent.size for extent in extents)
        self._is_used = bytearray(end // PAGE_SIZE)
        self._search_starts: dict[int, int] = {}
        """By size, the page before which no such extent is free. Freeing any extent resets it."""
        for extent in extents:
            self._mark_pages(extent, b"\1")

    def count_used_bytes(self) -> int:
        return self._is_used.count(1) * PAGE_SIZE

    def find_used_end(self) -> int:
        """Return the offset that follows the last used page."""
        return (self._is_used.rfind(1) + 1) * PAGE_SIZE

    def find_free_offset(self, size: int) -> int:
        """Return where `allocate_extent` would allocate `size`, which is a multiple of PAGE_SIZE."""
        first_page = self._is_used.find(bytes(size // PAGE_SIZE), self._search_starts.get(size, 0))
        offset = self.find_used_end() if first_page < 0 else first_page * PAGE_SIZE
        self._search_starts[size] = offset // PAGE_SIZE
        return offset

    def allocate_extent(self, size: int) -> Extent:
        extent = Extent(self.find_free_offset(size), size)
        self._mark_pages(extent, b"\1")
        return extent

    def free_extent(self, extent: Extent) -> None:
        self._mark_pages(extent, b"\0")
        self._search_starts.clear()

    def _mark_pages(self, extent: Extent, flag: bytes) -> None:
        first_page, page_count = extent.offset // PAGE_SIZE, extent.size // PAGE_SIZE
        self._is_used[first_page : first_page + page_count] = flag * page_count
