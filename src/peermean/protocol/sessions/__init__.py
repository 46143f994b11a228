"""What users announce, submit and get back."""
