"""Reads delimited text and xlsx workbooks into tables of cells, numbers and dates."""
